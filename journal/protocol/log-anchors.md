# Positions that name their log, and a confirmed end of the history

## Problem

A model-labelled tester found three wrong answers of release 0.3.3, all with exit status 0 and no gap:

| Case | Result |
|---|---|
| In a one-way partition, the old leader still served for 0.15 to 0.18 s after its successor had acknowledged a write | `changes` ended at the old leader's last index, and omitted the write (6 of 6 runs) |
| A file-level copy of the stopped cluster was put back, as the manual describes | `changes --cursor` skipped 30 of 50 new writes (5 of 5) |
| The same with a running subscription | It dropped the notices below its old index (4 of 4) |

A cursor held only an index, and a node's word that it leads ended the history.

## What identifies a log

The first election after the copy has the same term in both histories, and its view has the same index. So Raft's (term, index) is not enough.

| Option | Why not |
|---|---|
| A hash of the entry before the cursor | Two histories can have equal entries, and the entry may have left the WAL. A subscription has no access to the WAL at all |
| Terms that jump by a random amount after a reboot | It fixes old clients too, but every request and reply carries a term, which would grow from 1 byte to 5 or more. F4 and D7 also count on consecutive terms |
| The boot ids in the last view | Only the last view is kept, and a leader under D7 appends none |
| A random id per term in the control state | The same as the choice, but a follower could not name it to clients before the entry arrives, and the state's hash would change |
| **The leader's boot id per term** | Chosen |

A node that starts on a copy has a new boot id (V1), and every state after the copy is in a term that began after it. Each leader appends one entry with its boot id, and replicas keep the list beside the term starts:
about 10 bytes per term, in checkpoints and snapshots. An anchor is a committed position with that boot id (L3). It can be checked however old the entry is, so a cursor from before the copy still continues.

The entry follows the replay, directly before the view, so a failover has no further round trip, and a leader whose replay is blocked appends nothing new. An anchor between the replayed entries and that entry has no boot id yet,
which takes a replay large enough to commit before its view. The next page replaces it.

A reader that meets another log fails instead of reporting a gap. A gap says that writes are missing, but here printed writes are also undone, and indexes fall. N6 already fails a client for the same event.

A cursor of 0.3.3 has no anchor. It is refused only if it is beyond the log, and gets an anchor with its next entry. Before cluster version 4 an anchor has only the position.

## Other positions that clients keep

| Position | After a copy is put back |
|---|---|
| A gateway's channel or blocking pop | It is a subscription, and fails with it |
| A session's dependency, and a record version of `WATCH` | Both have a term, which N6 missed if the view repeated too. A ShardInfo now has the boot ids of the present and the last eight terms, so the client fails at its next lookup |
| A session token | It has only the epoch, which any shard adopts. Its holder reads the present state, and skips nothing |
| The cursor of a key scan or a range | It is a key or a member, and no log position |

## Confirming the end

| Option | Why not |
|---|---|
| The reader compares the terms of all replicas | It would repeat V2 and V10, the rules of what counts as a quorum |
| A new epoch (E2) | Every shard would then have to confirm it |
| An empty entry | A read would write, and fail on a full disk |
| **A strong read by the node's own client** | Chosen (Y6). S5 is the existing proof that a term is current, and readers of 0.3.3 get the fix too |

The reader returns the confirmed term, so there is one read per shard and term, not per page. A cursor beyond the log gets a new confirmation, which tells a deposed leader from a replaced log.

## Exit status

Gaps gave status 3 only with `--since` or `--cursor`, because any cluster that is older than its retention begins with one. But a young cluster whose nodes were replaced begins with the same gap, and the two cannot be told apart
once the entries are gone. Status 0 now always means a complete selection, and the message names `--since`.

## Tests

`HistoryScenario.DoesNotEndAtLogOfDeposedLeader` and `RefusesCursorOfOtherLog`, `SubscriptionScenario.FailsAtLeaderOfOtherLog`, `ElectionRuleScenario.ClientReportsRollbackIfItsTermHadOtherLeader`, and the mutations `L3_*`, `Y6_*` and `N6_ignore_boot_id`.
The simulator's invariants forbid a repeated term, so these scenarios change the anchor. `tests/operations/test_copied_back_cluster.py` puts back real copies.

## Reasons for the rules

- **L3** A copy of the stopped cluster that is put back repeats terms and indexes with other entries, but under new boot ids (V1).
