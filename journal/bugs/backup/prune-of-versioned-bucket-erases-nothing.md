# A pruning of a bucket with versioning reports success

Found by model-labelled testers. Script: `prune_of_versioned_bucket_erases_nothing`.

**How it showed.** `archive prune` printed its deletions, and the value stayed in the bucket.

**Cause.** A DELETE only adds a marker there, and the header that says so was ignored.

**Fix.** The command exits with 1 and names the cause, also if it had nothing to delete, and an archiver warns at its start. Neither deletes versions: versioning and Object Lock exist to keep them from these credentials.

**Cost.** Scripts that prune such a bucket get exit status 1.

**Test.** `S3ReplyTest.NoticesThatADeletionKeepsItsObject`, and the script in `regressions.txt`.
