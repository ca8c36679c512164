# A purge leaves a gap in the archive

A known issue from a model-labelled review, without a script.

**How it showed.** `purge` deleted entries that the archivers had not read, and a standby stopped at that gap.

**Cause.** The command did not know of archivers.

**Fix.** Nodes remember the highest index for which an archiver has asked. Unless `cut_interval` is 0, `purge` deletes the WAL only once the archivers have reached the commit indexes within 2 s. It fails after 20 s without their progress.
An archiver that stops during the deletion, or while its queue waits for the store, still leaves a gap.

**Cost.** After the last archiver is retired, `purge` needs `cut_interval=0s`.

**Test.** `test_purge_keeps_the_history_that_no_archiver_has_read`.
