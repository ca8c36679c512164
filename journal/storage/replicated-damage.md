# Damage as replicated state

## The problem

"These replicas differ" (D4) was a local fact with five copies in memory, a queued write to the store, and flags in Appends and snapshot chunks.
[A dozen bug files](../bugs/damage/) each add one more path on which it had not arrived. A model-labelled stress test of 0.3.3 and a review found three more:

| Case | Cause |
|---|---|
| A replica restarts on a full disk, or crashes, then leads and replaces two right balances by its wrong one | The mark was only queued for the store |
| Two stale witnesses of five make a leader replay an increment on its wrong balance, although it knows of the conflict | One verified vote without the record does not prove that the write is incomplete |
| A leader that gave no hash serves the history and backups of records that it refuses to read | It set only the copy in its request gate |

## A mismatch is a log entry

The control state holds the differing buckets and the index of the scrub's marker. So the WAL, checkpoints, snapshots and elections carry it, and none has code for it.
The leader refuses from the append on. `status` shows it from the commit on, so what an operator has seen is never lost.

**The replay needs no view.** The review proposed a view after the entry, so that S1 rejects stale witnesses. A view cannot follow while another is pending, and a winner's log can end between the two entries.
The first version (`ca91abf3`) instead kept those records off the fast path for every leader, and all records while the entry was pending, so that a replay could skip them. That worked, but a mistake in it would lose a write.
Once a replay could [defer a request](#an-unreplayable-write-is-a-log-entry), the mutation check found the skip redundant, and it was removed: a leader in conflict defers the write, however many witnesses hold it.

**An entry that simply ends the conflict is wrong.** It also reaches the wrong replica, which may have missed its verdict or have been absent, and which would then serve its version. The local marks did not have that fault.

| Option | Result |
|---|---|
| The ending entry lists the confirmed members | A listed member can later install a snapshot from an unlisted leader. Generations in the list repeat after a wiped disk |
| An unlisted leader reopens the conflict | An urgent snapshot can precede the commit of that entry, and its replay would come before it |
| **Each replica stores the marker of its last confirmation, with its generation** | Chosen. It serves the records only if that marker is not older than the mismatch. Losing this local fact only makes it refuse more |

The entry is cleared only when all members agree. With that rule, a difference that has a majority is logged too, which closes another case of the root: an outvoted replica that never got its verdict,
or crashed within a sync of it, stayed intact and could lead.

**Wrong guess.** At first a snapshot had no confirmation. A rebuilt replica that led before its scrub then refused the record although `status` was healthy, which
`history_keeps_value_of_outvoted_replica.py` showed. A snapshot now carries its sender's marker.

**Other uses of a disputed version.** If the control states differ, a commit decision copied the leader's prepared effects to all replicas, and a retry got the leader's stored outcome. Both now wait.
A subscription that resumes on a disputed record gets a gap instead of earlier entries.

**Cost.** An entry of about 2 KB per scrub that finds a difference. A conflict now keeps its buckets
through a restart, where it used to cover all records until the next scrub.

**What remains of the local copies.** Before cluster version 4 no entry may be appended, and entries have no checksums. So a conflict that is found then keeps its stored mark, the two wire flags,
the mark of disputed entries and F4's exception; all are named `unlogged` or cite that version, and can go with the rolling upgrade from 0.3.3. From version 4 on, a leader with such a mark logs it.
The copies in the request gate, the progress tracker and the replica are deleted. Raft has a switch that freezes the voters, and the one old flag.

## An unreplayable write is a log entry

A leader that could not read the record of a possibly complete write [served without a view](../bugs/damage/unreadable-record-stops-shard.md), so that the witnesses kept the write.
Nine files knew of that state. It had no fast path and verified no replica, and it could store no watermark and expire no client, which [filled the node's client table](../bugs/damage/waiting-write-fills-client-table.md).

The leader now logs each such request, and the control state keeps them in order. The next replay starts with them, and the entry with a request's id releases it.

| Question | Decision |
|---|---|
| One entry for all requests, or one each | One each, which bounds the size. Every prefix is consistent, since the witnesses keep their records until the view |
| A watermark or an expiry passes the id | The replay ignores that, and its entry then stores no completion. A completion would bring an expired client back without its watermark, and its delayed requests would run again. A transaction's success is still kept for T4 |
| Sparing the client instead | Rejected: its completions grow without a watermark, which needed a rule that retired client ids |
| Dropping the result that nobody awaits | Rejected: a retry of a kept part would read an omitted result as a conflict, and repeat the transaction. The result's record is freed instead |
| Replay within a term | Not built. The leader resigns, as before, so there is one replay, and no request runs beside it |
| When to defer | At once. The old leader first waited for a better candidate, since it could not hand over without a view |

**Cost.** The old mechanism is deleted, so before cluster version 4 such a write stops its shard under a leader of this release, until the version rises or a replica can read the record. So does a write to a disputed record, which 0.3.3 replays. Nothing is lost.

## Facts that are still local

| Fact | If it is lost |
|---|---|
| Unconfirmed | It cannot be: it follows from the generation |
| Unreadable | The next read fails again |
| Diverged by a scrub | The mismatch covers it |
| Diverged by `shard rebuild` | It could be, within one WAL sync of the reply. The reply now follows that sync |
| A difference that `shard compare` or a backup sees | The command reports it, and the next scrub finds it |
| A mismatch whose entry has not committed | As if the leader had crashed before the last hash |

A copy of a replica's disk from before its rebuild [could bring its wrong cells back](../bugs/damage/old-disk-revives-wrong-cells.md), so the control state also keeps the ended mismatches.

## Random tests

400 default seeds deferred no request. A later, model-labelled test added three faults, weighted heavily, with frequent checkpoints and scrubs.

| Fault | Seeds | With a deferral | Wrong answers or losses | Shards that waited for an operator |
|---|---|---|---|---|
| Temporary read errors on all followers at a failover | 1,200 | 411 | 0 | 0 |
| Also a false unlogged conflict on all followers at a failover | 1,200 | 518 | 0 | In 162 seeds |
| The read errors, and cells that one replica loses under a logged mismatch, with its old disk put back | 1,200 | 310 | 0 | In 190 seeds |
| The same, with an operator who rebuilds that replica and those that cannot catch up | 1,500 | 415 | 0 | In 7 seeds, all with an unconfirmed leader, for which that operator did nothing |

The waiting shards that were inspected had too few independent hashes for a verdict, or a voter that needed a snapshot which a leader in conflict does not send (D4).
Only the first fault needs no operator, so it alone is part of the simulator. With it, 29 of 1,500 default seeds defer a request.

On real nodes, two stale witnesses of five made 0.3.3 replay an increment on the wrong balance. Now the increment waited through a restart of three nodes, and its client got the right result.

**Tests.** `LoggedMismatchScenario`, `UnreplayedRequestScenario`, and `ConflictScenario` and `MissedConflictScenario` at both cluster versions.

## Reasons for the rules

- **D4** Copies of one defective replica must not outvote the intact ones. Every later leader has the entry, and a lost confirmation only makes a replica refuse more.
- **D7** Such a write may be complete, so F2 must later give it the same result, and in the order of S6.
