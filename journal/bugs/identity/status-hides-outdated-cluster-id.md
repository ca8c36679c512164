# `status --check` passes while every node refuses clients without a cluster id

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/status_hides_outdated_cluster_id.py` shows it.

**How it showed.** After a replacement, the nodes kept the file with the old id, and served all clients. A rolling restart passed every check, and then no client that was opened by address could connect.

**Cause.** `IdentityPoll` compares the ids only at a start, and only the log shows the result.

**Fix.** `status` lists such a node under `Wrong cluster ids`, and `--check` fails, so a rolling restart stops at the first one. A node whose marker was deleted also forgets its cluster, as after a reboot.

**Test.** `tests/identity/test_foreign_shard.py`.
