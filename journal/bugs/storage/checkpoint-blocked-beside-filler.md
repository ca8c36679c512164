# A checkpoint stays blocked beside a program that fills the disk

An outage; no run showed a loss or a wrong answer.

`test_nodes_start_and_delete_after_another_program_fills_all_disks` failed in two of five runs of the whole suite. One node logged that its checkpoint's writes hang, and did not recover within 60 s, although it deleted its copies of all eight shards to make room for snapshots.

| Runs at once on 32 cores, both builds together | `3fa47af` | `4f644686` |
|---|---|---|
| 28 | 0 of 84 failed | 0 of 84 |
| 80 | 3 of 200 | 4 of 200 |

Every failed run has that log line. In three of the newer build's four, two or three nodes had it, and the deletions themselves failed. The release has the bug at a similar rate, so the changes to the reserve file and the store are not its evident cause.

**A wrong guess.** I suspected that the filler takes each step of the reserve between its release and the node's write. But with a filler that never pauses, 24 of 24 runs passed.

**Cause,** from the log of a failed run. The blocked node had a reserve of 17 MB, and the two others 30 and 33 MB. The reserve's part for the checkpoint is at most half of the spare space, and a burst had left that space in retained WAL segments.
On the full disk the node deleted 37 MiB of them, which was more than its checkpoint needed. But the reserve grew only after a second without ENOSPC, so the filler got that space. A failed batch's files went the same way.

| Option | Verdict |
|---|---|
| A larger reserve, up to all free space but two units | The node's own bursts would meet ENOSPC and count as a full disk |
| Rename preallocated files into tables and segments | Closes the race of the wrong guess, and not this cause |
| While the disk is exhausted, move all space that becomes free into the reserve, up to the whole WAL's size, directly after each deletion | Chosen |

`test_reserve_takes_space_of_retained_wal_before_another_program` failed 8 of 8 runs before that change, and none of 16 after it.

That change had a flaw, found by a model-labelled review. The reserve shrank only after the exhaustion had ended, which needs free space. If it had taken all space of a WAL that then no longer counted, and the other files stayed, the node stayed full.
It now returns whatever exceeds the present WAL's size. `test_reserve_returns_space_of_wal_that_no_checkpoint_needs` constructs that state, in which a node with 96 MiB in its reserve took no data. No run had reached it by itself.

A checkpoint that is larger than the reserve and the retained WAL together still waits until the other program's files are removed.
