# Splitting a shard while it serves

The shard count was fixed for life, and one shard runs on one core. The only relief was a backup and a restore.
This is the design. It was first reasoned from commit `3fa47af`, and then checked against the code of cluster version 4.
[Corrections](#what-the-first-design-had-wrong) and [state](#state) are at the end. No pause has been measured yet.

## Outline

A key's hash is `XXH3(tag) >> 32`, and founding shard `i` of `N` already owns the hashes from `ceil(i * 2^32 / N)` on. So a table of ranges (`ShardTable`) replaces the formula without moving a key.

A split is one log entry. The *parent* keeps its id, log, control state and lower hashes. The *child* takes the upper hashes, and starts on the same nodes.
Both use the same generation of the store, so nothing is copied. Transfers and moves then spread the load.

Splits of a cluster happen one at a time. The table is then just the list of the children's first hashes: the k-th child has the id `N + k`, the metadata shard keeps the id `N`,
and of two tables the longer one is the later. `shard_count` stays the founding count, in the configuration, the Hello and the node metadata.

## Rules

- **SP1** (intent) `shard split` records one intent in the cluster map: the parent and the hash. There is at most one, and the parent does not move meanwhile. The leader splits only after V9's strong read,
  with a table that has all splits of that map. It reports the outcome as V14 reports a move. A cancellation only marks the intent: as in V13, the leader reports it after committing a view under that map.
  The report of a split adds the hash, and the parent's placement for the child. Until then, a node takes the parent's placement for the child's.
- **SP2** (preparation) The members are settled, and the shard has no mismatch, no deferred request (D7) and no unconverted key (I6). No lock has an upper key or a key prefix (K4).
  To get there, the leader queues new prepares of upper keys for at most 20 ms. It also waits for intact, caught-up voters, and for a short write-back on each.
- **SP3** (entry) The `Split` entry has the child's range, the leader's epoch and the whole table. From its append on, the parent has no effect on an upper key: no write, expiry (X3, X4) or assignment of a deadline (X8).
- **SP4** (exactly once) After R3 and R10, a request with an upper key gets `Moved`, once the entry has committed. F2 skips such a record. So the parent still answers a retry from its results, and `Moved` is final.
  An id never changes its shard: the client plans again, under new ids, only after `Moved` or if no attempt is uncertain. Validation accepts every key of the shard's initial range.
- **SP5** (creation) The first checkpoint that captures the parent at or after the entry stores, in one batch, the parent's metadata, the child's first metadata and cell integrity, and the table.
  The child's replica exists once that is durable, and the node drops messages for shards that its stored table lacks. The child's log continues from the entry's position, with the parent's term starts and leaders (L3).
  Its control state has only the view, the epoch and the past mismatches (D4). That batch ends the parent's snapshot transfers, which until then include the upper cells.
- **SP6** (trust) The first metadata has the child's hard state. It is verified only if the parent's replica is, under the boot id that the view names, and excluded if that is.
  A node that is no member, or already has a replica of the child, only deletes the upper hashes.
- **SP7** (election) The preferred leader campaigns at once. E3 gives it an epoch above the entry's.
- **SP8** (clients) A `ShardInfo` has the sender's number of splits, and a client with fewer asks for the rest. One precedes `Moved`. If a session's dependency on the parent was planned
  before the client knew the split, the session flushes it before any request to the child, reads included. Nodes refuse clients that cannot do this, and a split waits while one is connected.
- **SP9** (whole shards) A request that stands for all keys of a shard names the last hash that its client expects, and gets `Moved` if the range differs. These are fences (R11, E4), versions of key prefixes (K3, K5), key scans and the markers of a backup.

## Why the promises hold

| Concern | Argument or change |
|---|---|
| Witnesses | Every completed write of an upper key precedes the entry. A log without the entry has never caused a `Moved`. S4 cancels the remaining records |
| Loss reports | The parent keeps its term starts, so L1 is unchanged |
| Deposed leaders | One from before the split cannot confirm the child's epoch (E2) |
| Transactions | No lock moves, and so no pending addition (T11). Kept results and bars stay where transaction ids point. A part that gets `Moved` is unevaluated (I4). Waiting parts start again at R1 |
| Fences | The child needs no fence index. A write that was reported as indeterminate is never planned again, so it cannot reach the child |
| `WATCH` | The child's terms exceed the entry's, so no version repeats (G1). Leases (G4) are lost, which is harmless |
| Deadlines | An unassigned deadline (X8) or an unfinished removal (X4) is in the cells, where the child's background scan finds it, as after a failover. Anchors (X9) name no shard |
| Entry checksums | They cover the shard id (L4), so the child can take no entry of its parent. Its history starts after the split |
| Requests that now span shards | They become transactions, and a causal write becomes a strong one. Only a tag keeps keys together, as `skip_count` needs |
| Subscriptions, history | The parent serves moved keys up to the entry, and the client resumes at the child from there. The anchor (L3) of that position is valid in both logs |
| Scans | The cursor needs a stack of `(last_hash, last_key)`: on meeting a narrower shard, the scan pushes the old end with the present key, and pops at that end |
| Backups | The markers' ranges must cover every hash once, or the cut restarts. The index stores the table |

## The store

Cells are sorted by key, so the halves interleave in every table. `KeyRange` has a range of hashes, by which scans filter in the store's thread. Loads need no filter.

- A replica's metadata names the generation that it shares, and its hashes in it. `SharedGenerations` derives the stale ranges from all replicas of the node.
  The earlier rule, "all generations of my shard before mine", would delete the child's cells when the parent installs a snapshot.
- A batch can delete hashes from a generation. The catalog keeps them, reads skip them, and a sweep rewrites the tables that are older than the deletion.
  In `StoreShapeTest.MergesFreeDeletedHashesOnce`, deleting half of the hashes leaves 45 to 55% of the bytes.
- Result records (R9) are named by index, and both logs reuse indexes. A child's names end with its first hash. A name without one counts as hash 0, which the founding shard claims.
- A damaged block makes every replica of that generation unreadable.

| Option | Why not |
|---|---|
| The catalog lists live ranges, and deletes a group with the last | A checkpoint in progress can write the group again, and nobody would own that. A function of the replicas' metadata is idempotent, and is repeated after each start |
| Estimate the garbage from the width of the deleted range | The store does not know which hashes a group has, and its samples hash the whole store key |
| End a filtered scan after skipping many bytes | Two replicas compare a backup's chunks by hash, so a chunk's end must depend only on the shard's own cells. A long skip must instead yield inside the store |

## Unsound alternatives

| Alternative | Counterexample | Mutation |
|---|---|---|
| Retry at the child under a new id | The parent executed the purchase, and its reply was lost | `SP4_repeat_uncertain_write_at_child` |
| Answer `Moved` before the commit | A failover loses the split, and replays the refused write | `SP4_refuse_before_commit` |
| Replay a record of an upper key | The parent writes a cell of the child | `SP4_replay_moved_key` |
| Let the map switch the owner | A leader with an old map writes beside the child | `SP4_execute_moved_key` |
| Copy locks to the child | The parent confirms a release (T4) while the child still has the lock, so half of a trade aborts | `SP2_copy_locks_to_child` |
| Inherit the parent's trust | A restored disk repeats the split, and votes twice in one term | |
| Start the child before the write-back | The parent's checkpoint or recovery overwrites the child's newer cell | |
| Store the parent's metadata alone | A crash loses the child | `SP5_omit_child_metadata` |
| Delete the parent's earlier generations | They have the child's cells | `SP5_delete_shared_generation` |
| Keep one `last_key` in a cursor | The child has keys before it that the parent's pages did not list, or lists others twice | `SP9_keep_one_last_key` |

## What the first design had wrong

| It said | The code showed |
|---|---|
| The split is a view entry | `View` is in the middle of the control state and of the hard state, so it cannot grow. A view is not needed either: fences (R10) had meanwhile brought the pattern of refusing after the commit and skipping in F2 |
| Replicas freeze at the entry, and discard an earlier capture | The upper cells never change after the entry, so any later capture has them. Captures are stored in order |
| Several intents, with ranges merged without a version | A cancelled intent would leave a hole in every array that is indexed by shard. The cost of one at a time: a split whose parent is unavailable delays the others |
| The child inherits the fence index | It needs none, but it needs the past mismatches and the confirmation of the cells (D4) |
| Nothing about fences or key prefixes | A gateway with an old table would fence only the parent, and a rollback would test only the parent's version. Hence SP9 |
| Nothing about X8 | The parent's queue would assign deadlines to the child's records |
| Snapshots filter by the replica's range | With metadata from before the entry, the receiver would repeat the split without the child's cells. They filter by the stored range |
| The metadata shard's id needs a stored field | It follows from the map's placement and splits |

## State

The table, the store, and SP3 to SP7 exist, with the tests of SP2 but not its queueing. Only scenarios call `ShardLeader::append_split`. Clients fail a `Moved` request with `unavailable`.
SP1, SP8 and SP9 do not exist, so scans, backups and fences would miss a child.

Two known gaps concern SP5:

- It waits for an urgent checkpoint of all shards, which takes far longer than 50 ms on a large node. The parent needs a capture of its own, and the child a warm cache.
- A replica that gets a snapshot of the parent before it has stored the child needs one of the child too, and is excluded there until then.

With the table, the simulator's fingerprints of seeds 1 to 150 equal those before it.
