# `cluster create` drops permissions of the configuration file

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/cluster_create_drops_file_permissions.py` shows it.

**How it showed.** The file lost an ACL entry without a warning. A caller who could write it through its group became its owner, and other members of that group could no longer read it.

**Cause.** `write_cluster_id` replaces the file, and only then restores its mode and owner. It copies no ACL.

**Fix.** The command leaves a file alone whose owner or ACL it could not keep, and prints the line to add. Writing in place would keep both, but a crash could tear the file.

**Test.** The script, which is a regression test.
