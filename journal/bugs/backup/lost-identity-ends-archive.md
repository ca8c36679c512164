# The loss of `identity` makes an archive unreadable

Found by model-labelled testers. Script: `lost_identity_makes_archive_unreadable`.

**How it showed.** Every reader failed, while the running archiver logged nothing.

**Cause.** Only that object had the cluster id, which seeds all checksums.

**Fix.** Each new base has a copy, which readers use if the object is absent or damaged. A running archiver creates an absent one again.

**Cost.** One small object for each base. An archive of 0.4.0 has copies from its next bases on.

**Test.** `test_reads_and_restores_a_lost_identity`.
