# Clients, scans, history and backups across a split

[The design of splits](shard-split.md) left a client with an old table, and everything that stands for "all shards". Without more, a moved key failed with `unavailable`,
and scans, fences, rollbacks and backups omitted the child without an error. These are the rules SP8 and SP9.

## How the table travels

`Moved` has the whole list of split hashes, and so does the answer to a lookup or fence that names fewer. No node keeps anything per client.

| Option | Why not |
|---|---|
| A count in each `ShardInfo`, and a second request for the rest (the first design) | One more round trip inside the pause, and a state in which the client knows of a split but cannot route |
| The list in each `ShardInfo` | A new connection gets one for each shard that its node leads, so the bytes grow with the square of the shards |
| Nodes push it to all clients | `Moved` must work anyway, and a client that learns early only waits for the child |

`Moved` becomes a `Conflict` inside the client. The coordinator already treats that as a part that was not evaluated, in confirmations (T8) and under idempotency keys (I4), so it needed no change.
The scheduler plans again whenever a plan's table is older than the client's, and that retry needs no `conflict_retry`.

A client asks the parent's leader for the child first, and is told when that node knows the leader. The first version still polled: a watch (H8) ended at the first change, which was the candidacy.
In the simulator the request completed 11 ms after the election. A watch now lasts while no leader is known.

## Routing

Time per hash, on one core, for random hashes and random split points of 16 founding shards (best of nine passes, on a busy machine):

| Shards | Binary search | 256 buckets, then a search without branches |
|---|---|---|
| 16, no split | 0.7 ns | 0.7 ns |
| 64 | 29.4 ns | 2.5 ns |
| 1,024 | 49.8 ns | 7.7 ns |

The main job without splits, before (`1141025a`) and after (`1ba79abb`) clients followed them, in three alternating short runs on a busy machine.
The nodes poll and the runs overlap, so this excludes only a large cost:

| CPU time, µs per operation | Before | After |
|---|---|---|
| Nodes | 38.5, 40.9, 42.5 | 44.0, 43.4, 40.5 |
| All cores, with the generator | 110.5, 111.1, 113.6 | 109.8, 114.2, 110.3 |

## What the design had missed

| Finding | Answer |
|---|---|
| A preview (G3) is a read only by its first operation. Planned again, its second part would have *written* | Each part gets that operation, and the parts are separate reads. The gateway then validates its versions, as for several shards |
| A transaction on any shard can name the child before that shard's node knows it, and was `Invalid` | Accepting any id would let a wrong one hold a lock for ever. The node accepts the ids of its table, map and intent, and answers `UnknownShard`, which the client retries |
| A causal read waits for an indeterminate write only on the same shard | It also waits if the two plans have different tables |
| A loader picks a session by the key's shard, so a record's later request could pass an earlier one | It drains all sessions before it takes a new table |
| A new client with a configuration file waited for a parent that was down, for a key of the child | Held calls without an uncertain attempt are planned again when the table grows |
| A filtered scan skipped the other half in one job of the only scan thread | It pauses after 1 MiB, and continues with its pairs, so its chunks do not change |

## Whole shards

The first design had each such request name its range, and get `Moved`. Only scans do that: a tool plans its requests from an older table than its client's.

| Request | Rule |
|---|---|
| Scan | The cursor has hashes instead of a shard, and a stack of `(last_hash, last_key)`. A leader needs only its own range, so one that is deposed, or whose split is then lost, still returns a valid cursor. Until it meets a split, the encoding is that of 0.3.3 |
| Fence | The reply has the table, and the client fences all descendants. That includes children which the caller knew and omitted: its table may be older than the client's |
| Version of a key prefix | It has the number of splits. So a split changes it, and its reader sees that its table is too short |
| Backup | The table is the longest one in the markers' states, and the markers must have exactly its ranges. An attempt during which the table has grown does not count toward the limit. Blocks under the founding shard's id would have kept the format, but a record can span blocks, and concurrent jobs interleave them |

## Subscriptions and history

Both read the parent up to the split entry, and then that child, even if it has split too. A shard's control state lists its children with their entries' indexes, since the entries may be in a gap.
Reporting a gap at every split would have been simpler, but the gateway closes its subscribers after one.

A stream is reset at the entry, like after a failover. If the child's stream is already ahead, it goes back, and its own topics ignore the repeats.

Seed 466 showed a reader that reported a parent's gap from before the split, after it had printed the child's writes. A replica's gap was still remembered after another had supplied its start.
The reported gap now starts at the cursor.

## Not tested

No test is certain to fail without a rollback's second reading of the versions, which needs a split between two requests of one command.
