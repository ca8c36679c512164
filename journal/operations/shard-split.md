# Splitting a shard while it serves

The shard count was fixed for life, and one shard runs on one core. The only relief was a backup and a restore.
This is the design. It was first reasoned from commit `3fa47af`, and then checked against the code of cluster version 4.
[The rules](../../docs/rules/splits.md) are SP1 to SP9. [The pause](shard-split-pause.md) has its own file, and [corrections](#what-the-first-design-had-wrong) are at the end.

## Outline

A key's hash is `XXH3(tag) >> 32`, and founding shard `i` of `N` already owns the hashes from `ceil(i * 2^32 / N)` on. So a table of ranges (`ShardTable`) replaces the formula without moving a key.

A split is one log entry. The *parent* keeps its id, log, control state and lower hashes. The *child* takes the upper hashes, and starts on the same nodes.
Both use the same generation of the store, so nothing is copied. Transfers and moves then spread the load.

Splits of a cluster happen one at a time. The table is then just the list of the children's first hashes: the k-th child has the id `N + k`, the metadata shard keeps the id `N`,
and of two tables the longer one is the later. `shard_count` stays the founding count, in the configuration, the Hello and the node metadata.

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
| Inherit the parent's trust | A restored disk repeats the split, and votes twice in one term | `SP6_inherit_trust` |
| Start the child before the write-back | The parent's checkpoint or recovery overwrites the child's newer cell | `SP5_start_child_before_write_back` |
| Trust the intent of any map | A new leader with an old map splits after the cancellation has ended | `SP1_split_under_old_map` |
| Report a cancellation from the leader's own log | Its successor has split | `SP1_cancel_without_commit` |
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

## Replicas that never apply the entry

A follower can pass the entry by a snapshot, or be erased before it reaches it. At first such a node opened an empty, excluded replica of the child, like a wiped disk.
With three replicas, that and one failed node left the child without a quorum for good, although the parent served.

| Option | Result |
|---|---|
| The parent sends no snapshot until the child has a leader | Deadlock if the second node that logged the entry is wiped: the parent then needs that snapshot for its own quorum |
| A snapshot carries the upper cells and the child's first metadata | Sound, since cells may be newer than their index. But each snapshot of a parent would have to know which children its receiver lacks |
| The child starts empty, with the trust that its parent had before the split (chosen) | It has promised nothing, so it may vote. It has no view, so empty replicas cannot elect one another |

The chosen option alone would lose redundancy: two followers could both drop their upper cells for snapshots, and leave one copy of the child. So a follower first applies the part of its log that the snapshot covers.
A matching probe usually tells it of the commit anyway, and the scenario has to rewrite those. The report of SP1 waits for the child's first view, so that no move can erase the parent before a majority has the child.

The first 20,000 seeds with splits found the erasure, which the first version had missed: a follower lost power just before its empty child was durable, and its parent then moved away.
Their other failures on the nodes' side were errors of the simulator, which did not vouch for a child, and missed a split entry that a sole replica had already trimmed.
One more was real: the leader of an idle shard sends itself no replies, so SP2 took it for unhealthy.

A mutation that only copied the parent's verified boot id was not caught, since V10 then finds another boot id in the child's first view. `SP6_inherit_trust` defeats both.

## Limits

- A split needs all replicas of its shard. Splits happen one at a time, at about two per second.
- Replicas that share a generation read each other's bytes in scans: four times their own after 16 shards have become 64 on five nodes. The first design re-sent a replica with less than a quarter.
  That is not built, since the only existing trigger is to declare the replica damaged, which also drops its history.

## Reasons for the rules

- **SP1** A leader with an old map could split after the cancellation has ended, and a deposed one cannot know that its successor has split.
- **SP2** The upper keys pause until a majority has written the shard back. A lock cannot move, since its transaction names the shard.
- **SP3** The child then finds its cells in any later write-back of the parent.
- **SP4** The parent may have executed a purchase whose reply was lost, and a failover can lose a pending split.
- **SP5** A crash could otherwise lose the child, or let the parent's recovery overwrite a newer cell of the child.
- **SP6** An old disk repeats the split, and has forgotten its votes in the child. The majority that logged the entry must keep the child's cells, and the others have lost nothing.
- **SP7** Clients ask that node first, and a timer would prolong the pause.
- **SP8** The child knows nothing of the parent's pending causal writes. T4 could never release a lock that names no shard. An old program's scan or backup would omit the child.
- **SP9** They would otherwise miss the moved keys without an error.
- **SP10** A disk that was put back from before a split had no replica of the child, and its parent executed the moved keys for clients with an old table.
  The leader repeats the entry, since only it can resolve a lock of a moved key first. Creating the child at the vouch, without an entry, would leave that lock and the parent's range as they were.
  The first version had only the leader's case. Its scenario showed that a split usually moves the *parent* away, whose old replica is then erased without ever leading, with the only cells of the child.
