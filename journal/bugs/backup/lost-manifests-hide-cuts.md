# `latest` is an older cut if the last manifests are lost

Found by model-labelled testers. Script: `archive_without_last_cuts_passes_verification`.

**How it showed.** With 17 manifests deleted and their segments present, `verify` passed, and `export --at latest` had 0 of 15 records.

**Cause.** Readers ignored the segments after the last manifest.

**Fix.** CB17: `restore`, `export` and `verify` assemble those cuts, and `status` names them. See [lost-objects](../../operations/archive-lost-objects.md).

**Cost.** A few more reads at the start of those commands.

**Test.** `test_reads_the_cuts_whose_manifests_are_lost`.
