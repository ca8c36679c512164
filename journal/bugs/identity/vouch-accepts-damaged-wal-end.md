# `shard vouch` accepts a replica whose last WAL batch is corrupt

Found by a model-labelled tester in version 0.3.0, as a regression of the revocable exclusion.

**How it showed.** One byte of a node's last batch was flipped. Its log recommended `shard vouch`, the declaration was true, and
the shard then lost an acknowledged write.

**Cause.** A WAL with a damaged end is as short as one whose node has since run on another copy. Both gave a revocable exclusion.

**Fix.** The marker keeps the last position of each WAL directory, which it identifies by device, inode and creation time. A WAL that ends before the position of
its own directory has lost batches, and its exclusion is not revocable. That also holds if the node has since started on other files. For a directory that the marker does not
know, the exclusion is revocable only if no replica on the disk knows the marker's boot id.

**Failed attempt.** Version 0.3.0 had only the last rule. It missed damage that removed every batch since the reboot, since those name the boot id.

**Cost.** Files that are copied into the directory on which the node last ran count as damage if they are shorter, until they have caught up. The marker has 1 KiB more, which earlier releases ignore.

**Test.** `WrongFilesScenario.LostEndOfWalIsNoRevocableExclusion` and `LossOfAllBatchesSinceRebootIsNoRevocableExclusion`, `PosixWalTest.TellsLostBatchesFromBatchesOfCopy`, and
`test_vouch_skips_disk_that_has_lost_all_batches_since_its_reboot`.
