# A checkpoint stays blocked beside a program that fills the disk

**Open.** An outage; no run showed a loss or a wrong answer.

`test_nodes_start_and_delete_after_another_program_fills_all_disks` failed once in CI. One node logged that its checkpoint's writes hang, and did not recover within 60 s, although it deleted its copies of all eight shards to make room for snapshots.

| Runs at once on 32 cores, both builds together | `3fa47af` | `4f644686` |
|---|---|---|
| 28 | 0 of 84 failed | 0 of 84 |
| 80 | 3 of 200 | 4 of 200 |

Every failed run has that log line. In three of the newer build's four, two or three nodes had it, and the deletions themselves failed. The release has the bug at a similar rate, so the changes to the reserve file and the store are not its evident cause.

**Suspected cause, not confirmed.** The test's filler takes free space every 10 ms. The node releases its reserve in steps and then writes, so the filler can take a step first. Once the reserve is gone, the checkpoint's batch waits for ever, and the store's deletions queue behind it.

**Ideas.** Write into the reserve's own blocks, by renaming preallocated files, so that no space becomes free in between. Let the deletion of a whole shard pass a blocked batch. A filler without a pause should make the test deterministic.
