# `shard vouch` accepts a replica whose last WAL batch is corrupt

Found by a model-labelled tester in version 0.3.0, as a regression of the revocable exclusion.

**How it showed.** One byte of a node's last batch was flipped. Its log recommended `shard vouch`, the declaration was true, and
the shard then lost an acknowledged write.

**Cause.** A WAL with a damaged end is as short as one whose node has since run on another copy. Both gave a revocable exclusion.

**Fix.** The exclusion is revocable only if no replica on the disk knows the marker's boot id, from its verification or its last
view. Otherwise that boot has run on this disk, and the missing batches are lost.

**Cost.** A copy that was taken during the marker's boot is excluded until it has caught up, as in 0.2.0. Delete the markers
before restoring a whole cluster from files.

**Test.** `WrongFilesScenario.LostEndOfWalIsNoRevocableExclusion`.

**Still open.** If the damage removes every batch since the last reboot that names the boot, the exclusion is still revocable. The
log therefore recommends `shard vouch` only for a node that has last run on another copy.
