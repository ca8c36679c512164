# A promotion loses writes, or stops both clusters

A [model-labelled run of the documented procedures](../../testing/operator-run-0.4.md) found these before release 0.4.0. The tests are in `tests/archive/test_standby.py`.

| Trigger | Result | Cause |
|---|---|---|
| A switchover is abandoned as documented, with `standby unfence`. The primary takes writes, and `promote --planned` runs again | Exit status 0. The standby lacks those writes, and both clusters serve | Any last cut that named the role fenced was accepted, however old |
| `promote` or `promote --planned` follows a finished `--drill`, or `--planned` follows a plain `promote` | Exit status 0, at the earlier cut. After a drill, the primary is never fenced | A repeat skipped the finished steps, and nothing recorded which kind of promotion had chosen the cut |
| The applier is down while the archive is pruned, as in an erasure. Then `promote --planned` runs | The primary is fenced, and the command then fails at a missing segment. Neither cluster serves, and no other standby may take over | The fence preceded the first read of the log. With a standby that was only far behind, the outage lasted for its whole catch-up |

## Fix

- Every promotion first reads the indexes of the segments that the standby lacks, and fails before the fence if one is missing.
- A switchover then waits for a cut from after its start, and for the appliers to reach it. Only then does it request the fence. That adds about two seconds, in which the primary serves.
- The cursor stores the kind of the promotion beside its cut. A repeat may ask for the same or a weaker kind.

## Options

| Option | Why not |
|---|---|
| Accept any manifest with a higher number than at the start | An archiver that catches up publishes old fenced cuts under new numbers. The number is required too, since it needs no clock |
| Test the time only after the fence | With a clock that is ahead, the command would wait while neither cluster serves |
| Let the command catch the standby up itself before the fence | It and the appliers would invalidate each other's cursors, and both would start their steps again |
| Refuse a standby whose cut is before the first manifest | Its segments can still exist, and a disaster is no time for a needless refusal |

## The proof without a clock

That fix left two losses, each with exit status 0. If the command's clock was behind by more than the time since an `unfence`, and the archivers were as far behind, an old fenced cut passed.
And a repeat of a switchover that had chosen its cut finished there, although the primary had been unfenced since.

Each switchover now creates a numbered *fence request* in the archive. An archiver stores that number in every shard's role, and Cut entries copy it, so a cut with the number follows the start of the command.
The role also has a random id that stays the same until an `unfence`. A repeat compares the ids of the chosen cut with those of a new one. The clock only decides when the fence begins.

| Option | Why not |
|---|---|
| The archiver answers with an object that has the shards' log indexes | A deposed leader can report an old role. An entry in the log needs no such argument |
| Require every manifest since the chosen one to be fenced | An `unfence`, a write and a fence fit between two cuts |
| The request's number as the fence's id | A restarted archiver applies the same request again after an `unfence` |
| Also replace the first wait by a request | A SetRole entry pauses a primary's requests for a commit, for a wait that only serves availability |

At first, a process applied each request once, so that an `unfence` would last. A model-labelled operator with only the manual then unfenced beside a running archiver and promoted without `--planned`: both clusters served, and the standby lacked 148 writes after 16 s.
An archiver now tests the roles every second for as long as its archive has a promotion. Writes between an `unfence` and that test stay on the primary, and make a repeat of `--planned` fail.
