# The simulator and what it found

## Problem

The protocol's model had covered neither R6, R7, B1 to B3, V4 to V6, expiry nor transactions with
several participants, and a model says nothing about the code. The code had to run under faults,
reproducibly, at a cost that allows a million runs. All reviews here are model-labelled.

## Design

| Choice | Alternative | Why |
|---|---|---|
| Requests come in bursts around each fault | A constant rate | A run spans seconds of timeouts, but a strong write is exposed for under a millisecond. A rate that keeps requests in flight at every fault would take an estimated hundred times more requests per seed. Not built |
| Each seed omits a random subset of fault and operation kinds | Every kind in every seed | Kinds mask each other: frequent crashes prevent long backlogs, and frequent deletes make reads ambiguous to the checker |
| Coverage points double as fault triggers | Separate injection points | One macro marks a rare state, counts it and crashes a node in it |
| Invariants on replica state after each event | The client history alone | Bug 1 was reported at the election that lost the entries, not at some later read |
| Seeds run in forked processes | Threads | An aborted seed is printed and the run goes on, and instrumentation needs no locks |

A seed takes 26 ms of CPU (300 seeds, 7.8 s, on a machine with a load average of 60). The profile is
flat: the event queue has 12%, and no other function more than 3%.

## Bugs

| | Found by | Bug | Fix |
|---|---|---|---|
| 1 | 10 of 10,000 seeds | **Committed entries were lost.** A leader that stepped down kept its unflushed entries in memory and never wrote them to the WAL. Later entries were written behind that gap. After a plain process crash, recovery stopped at the gap, and the replica voted as verified with a short log | A resigning leader writes them |
| 2 | Scenario: a write follows a pending expiry | **A hole in the protocol deleted an acknowledged write.** See below | New clauses in S2 and F2 |
| 3 | A quarter of the seeds | A transaction whose participant's condition failed always named operation 0 | The client merged the vote twice |
| 4 | 1 of 15,000 seeds | A removed replica that had campaigned past the leader's term ignored every order to retire. By reading: so did one with a divergent view at a higher index | Compare view positions, and ignore the term |
| 5 | 1 of 15,000 seeds | A discard has no reply, so a client with no other request for that shard kept sending discards to a retired leader, and kept results stayed forever | A refusal with no call waiting clears the route |
| 6 | Traces of stalled seeds | After a snapshot was delivered, the leader waited for the shard timeout although its log had already passed the snapshot | Abandon the transfer at once |
| 7 | Reading; then 1 of 12,000 seeds | A voter granted the first pre-vote before its creation was durable. After a power loss it came back uncreated in term 1, and too few replicas could stand. The first fix missed the candidate's own pre-vote, which a seed then hit | Every such pre-vote waits for the WAL |
| 8 | Reading | Erasing a replica kept the cells of an interrupted snapshot, which wasted space | Delete that range |
| 9 | 1 of about 100,000 seeds | **A hole in V5 left a shard without a leader for good,** with only two of five voters failed. See below | A learner may stand |

### A learner with the latest log

Leader A alone logs the promotion of learner L, and crashes. B wins the next term, sends its view to
L alone, and fails together with C. A returns. Its view has six voters, so it needs L's vote, and L's
log is later. D and E need A's vote, and A's log is later than theirs. L was not allowed to stand.
Now it does, after the voters, and counts only their votes; as leader it hands over like any
non-voter. Letting L vote without comparing logs was rejected, since L may in fact be a voter that
holds committed entries.

### Expiry against replay

A record is overdue. The leader appends its expiry, then a strong write that recreates the record.
The write is not fast, but the witnesses hold it. The leader dies with both entries unsynced. F2
replays the write, and applies no expiry, so the write lands in the overdue record and inherits its
deadline. The client's retry gets the stored success. The next request expires the record, write
included. The history checker cannot see this, since it accepts an expiry at any time.

| Option | Verdict |
|---|---|
| Expire by the new leader's clock during replay | Changes the result of a write that completed before the deadline |
| No fast path and no replay on any record with a deadline | Correct, with no change to the wire, but every record with a time to live pays the slow path |
| Expire by the client's time in the request | A client with a fast clock would delete records early |
| The request carries the client's time. A deadline at or before it makes the entry slow, and replay skips the record | Chosen. Both sides decide from the same bytes, and a wrong clock costs only the fast path. It adds 6 bytes to a stamped request |

What remains: if the client's clock is behind by some interval, a write within that interval after
the deadline can still be replayed before the expiry. By its own clock it preceded the deadline.

That breaks none of P1 to P5. The write follows a pending expiry, so it was not fast, and its first
result reached nobody. Reads of the record wait for the expiry to commit, and causal writes behind it
are lost with it. The surviving history is that of a leader with the client's clock, which no design
without synchronized clocks excludes. A scenario test pins these waits. Using each witness's clock
instead was rejected: a fast one would make replay skip a write that had completed.

## Limits that are by design

- A shard whose replica is moved before the shard exists can never be created, since a node that the
  map does not list takes no part (3 of 15,000 seeds). Letting it take part would let wiped former
  members create a second copy of a shard that has moved away. Seeds move only existing shards.
- A follower never catches up while more log is trimmed during each snapshot transfer than
  `retained_log_bytes` holds. It does once writes slow down.

## False alarms of the simulator

- The convergence check appended its marker while the leader had not yet heard that a snapshot was
  installed. With a retained log of 1 byte, each marker caused the next snapshot (35 of 1,000 seeds).
  It now also waits for the leader's match indexes.
- "No majority runs" does not forbid an answer: a leader replied, died, and a restarted follower
  answered the probe. Each node start now ends such an interval.
- With `max_waiting_bytes` at 2 KiB, one 3 KiB vote of an audit made the same node refuse the audit's
  other prepare, every time. The audit now reads only small fields, and whole records are read singly.

## Mutations

At first, the fault scenarios and 3,000 seeds caught 60 of 74. Most of the other 14 need three or more
coinciding faults, such as Raft's Figure 8, or an old disk plus a delayed transfer signal for the boot
id in votes. Thirteen got a scenario each. Most of those that took hundreds of seeds or more got one
too, so that an unrelated change, which shifts every seed, does not make the check fail.

- `V3_excluded_campaigns` was removed as harmless. An excluded candidate still needs a quorum, in
  which a majority of intact voters compares logs and remembers its votes by boot id. The rule
  only saves elections that are likely to fail.
- `S1_ignore_term` was harmless at the witness alone, because the client also ignores an acceptance
  from another term. The mutation now breaks both checks.
- `F2_store_watermark` became harmless when replay began to follow the order of the ids: a watermark
  passes only ids that were replayed before it. The mutation now reverses that order too. Either
  change alone passes the scenario.
- `F2_ignore_stamp` looked harmless: a witness drops older records before it accepts a newer one.
  That was wrong. The commit of a view is not durable, so a restarted witness recovers both.
- `R3_watermark_passes_unresolved` loses no data. It turns a knowable outcome into `indeterminate`,
  which a scenario now rejects.

## The first million seeds

One of them stalled (seed 952649). A wiped replica had become verified in memory, the fault injector
took that as the end of its state loss and wiped another, and the first crashed before the flag was
durable. Three voters were then excluded, which V2 does not survive. Votes and acknowledgements carry the trust
only after a sync, so no promise was at risk, but `status` showed the same early value to an
operator who replaces disks one after another. Both now use the trust that a crash would leave.

## A million seeds after the storage and creation changes

At `d1a6fac`, seed 70367592 crashed the simulator, once in 967,607 seeds. A founder that had left the metadata
shard chose itself as the founder to notify, and passed its own pseudo-connection to the transport. The TCP
transport ignores an unknown connection, so no server would have crashed. The node now skips itself, and the seed is a test.
A million seeds then passed at `9a465c6`.

## A hole in V5: the vote of a removed replica

At `eb30e28`, one of 961,338 new seeds (80011333) elected a leader without 84 committed entries. The hole had been
in the protocol from the start, and about four million earlier seeds had missed it.

1. A shard has the voters 1, 2 and 3. Node 3 is down while node 4 replaces node 1, which erases its replica.
2. All lose power, and node 2 returns on a copy of its disk from before the move. That is one disk fault, within V2.
3. Nodes 2 and 3 both hold the old view. Node 1 is excluded, so it votes without comparing logs, and completes V2's
   third kind of quorum: all voters, with a minority excluded.

V2's budget counted disk faults. In the old view, the planned erasure was a second loss of state.

| Option | Verdict |
|---|---|
| A replica that its map does not place never votes | Not built. A wiped voter that is being drained, or one with an outdated map, may be needed for the only quorum |
| The erased replica keeps its last log position | Not built. That entry may be uncommitted, and a replica that cannot stand itself could then block every candidate |
| It keeps the position of the committed view that told it to retire | Chosen. Every legitimate leader has that entry, so the rule denies no needed vote |

The position is a new field of the hard state, which made the data format version 2. The larger record changes
the seed's run, so the test is a scenario, which fails with the mutation `V5_removed_replica_votes`. A node that
later loses its disk loses the position too; guarantees.md states that limit. Its first wording was too narrow, as the fifth
independent check showed with two scenarios. Each has an old disk on a current replica and a second disk fault on a former one.
The three nodes then hold the same state as if no move had happened, in which V2 must elect a leader. No rule on their
state can tell the cases apart, so the wording changed and the code did not.

To look for related holes, a temporary fault mix had many more moves, power losses and disk faults. 200,000 seeds
passed, but so did 80,000 with the mutation, so that search was no sharper than the usual one.

At `b67c143`, the million seeds from 80,000,000 passed, and ran all 75 rare branches.
So did the million from 91,000,000 at `662c2fe`, with all 78 rare branches, T5 among them.

## A million seeds after the new store and deferred effects

15 of a million seeds failed, at `69309ac`. None gave a wrong answer or lost a write.

| Failure | Cause | Outcome |
|---|---|---|
| A follower got one snapshot after the other | The log in memory was trimmed during each transfer, and the WAL was not tried after a snapshot | Fixed |
| A damaged leader neither committed nor resigned (found in a smaller run) | Its quorum needed a snapshot that it could not read, and no follower was verified | Fixed: it resigns (D2) |
| No leader after all voters restarted | V8 suspended a voter that the map had removed but the view still had | Fixed where the candidate's view has all placed nodes |
| The same, seeds 86983, 352562 and 840451 | A leader with an old map had undone a completed move, so the real view lacks a placed node | Open. The shard waits for `shard vouch`. A candidate could ask the placed nodes whether any has a later log |
| A lost cell was never repaired, seeds 98476 and 730455 | A move copied the faulty replica before the scrub, so the shard reports a conflict, as D4 requires | Open: the check does not expect that |
| The same, seed 250728 | The cell was a result record, which a later entry deleted | Open, in the check |
| No service, seeds 202368 and 232792 | The simulated operator emptied a disk from before the upgrade while a minority was already down | Open, in the simulator |
| A transaction never committed, seed 369681 | `lock_timeout` was drawn below the time that its sliced read takes | [Fixed](../bugs/transactions/slow-read-never-commits.md), in the product |

The same seeds at `ace5a86` had 11 failures. Five were undone moves (also 924513 and 974566). Their root is that a leader changes the
members by whatever map it has; it should do so without a move only after it has read the map in its own term. Seeds 111758 (a lost
cell) and 299236 (an unfinished move) were not examined. The candidate for a fix is the map version in each view entry, which changes the
disk format of the control state, and must cope with a map that a forced recovery has set back.

Seed 673923 broke an invariant. A corrupt WAL looked like a torn one, while a rolling checkpoint had already stored entries of term 2. The
replica came back in term 0, followed a deposed leader, and ended its process at the first committed entry that differed. The term was raised to
that of the stored entries only after detected damage, and now it always is.

## A rebuild that never started

An outside check saw a damaged replica wait for as long as the load lasted. A transfer that is not urgent waited until the leader's
checkpoint reached the log's base, and the writes moved that base during each checkpoint. It now waits only for the base at the time
when it became necessary.

With that change, 4 of the 400,000 seeds from 2,000,000 failed, none with a wrong answer. By their traces, 2066501 is an undone move, and
in 2161112 an emptied node cannot join. In 2203308 and 2263213 a replica still lacks the cell of a result record. None was traced to its root.

## Undone moves

| Option | Verdict |
|---|---|
| The map's version in each view entry | Not built. It changes two formats, and blocks all moves if the map is ever set back |
| A leader changes members only after a strong read of the map in its own term (V9) | Chosen. It needs no format, and a move cannot finish without the metadata shard anyway |

That was not the whole kind. A move whose target is drained is cancelled without a reverse move, so the view can rightly lack a placed node, and a reboot of all nodes
at that moment stopped the shard too. V8 now also accepts a candidate to which the missing placed nodes have granted a pre-vote. Both are scenarios.

Seeds without a metadata shard get their maps from the harness, which now confirms a leader's placement whenever its node has the latest map.
The check of a lost cell no longer picks a result record, which a later entry may delete before any scrub.

With these rules and the new placement of leaders, the 40,000 seeds from 100,000 passed, and those from 200,000 at `5714ade`.
At `d7c57f3`, 2 of the 60,000 from 300,000 stalled: in 329219 a node's write rate stayed 0 with no batch written, and 342166 had `backlog` refusals on an idle cluster. Both look like
the fault that `c53422f` fixed, which was not verified. Seed 207554 kept a removed replica in an uncommitted build, and passes at the neighboring commits.
At `9d3b4e8`, the 100,000 seeds from 700,000 passed, in 13 minutes on an 8-core VM.

Later commits have shifted these seeds, so a scenario holds each of their causes:

| Seeds | Scenario |
|---|---|
| 840451, 924513, 2066501 | `OldMapScenario.LeaderThatCannotReadMapKeepsCompletedMove` and `ElectsLeaderAfterRebootIfCompletedMoveWasCancelled` |
| 2161112, 500023426 | `IdentityScenario.ConvergenceIncludesReplacementOfLegacyDisk` |
| 2203308, 2263213, 500035969 | `HarnessScenario.RemovesNoResultRecordFromReplica` |

## Sweeps of 1.7 million seeds

Two sweeps of 360,000 seeds ran on earlier commits, and one of 1,008,000 at `71cf189`, on 90 cores. Four seeds failed.

| Seed | Failure | Cause |
|---|---|---|
| 10006730 | Exceeded 120 s | It passes in 159 s. Its stack samples were in the merges of simulated tables |
| 10371798, at `5a5b4ef` | A replica stayed unconfirmed | The scrub had hashed 6.7 MB at the seed's 100 kB/s when the harness's 60 s ended |
| 30219227 | `unavailable` after the faults had ended, with a node that belonged to no cluster | The harness: it cut off two nodes while its operator was about to wipe a third, whose disk was a copy from before the upgrade. Convergence now includes that replacement |
| 28014362 | A transaction found a record 1.4 s after its deadline | A defect: a witness resumed from a suspension, and stamped a buffered request with its old time. The leader had lost power, and the replay used that time. X7 covered only leaders |

The sanitizers found what no seed did: a cancellation kept the decoded operations of an earlier request, and the cost estimate read their freed keys.

For seed 28014362, witness requests now carry the client's time. The options for a witness that may have been suspended:

| Option | Result |
|---|---|
| Reject the request | Built. Three scenarios failed: the first request of a client with a wrong clock lost the fast path, and the leader's own witness rejected too |
| Stamp the request with the client's time | Not built. A replay would count a time to live from a wrong clock |
| Compare with the client's estimate of the cluster time | Not built. The resumed node itself can set that estimate back |
| Wait for the peers' heartbeats, as a leader does | Chosen. The seed passes, and fails again with the mutation `X7_witness_ignores_client_time` |

`SnapshotKeepsOnlyItsRange` timed out once under ThreadSanitizer, which looked like a slow machine. The test was wrong: it expected a snapshot of a quarter of the data to
pin under 27% of it. With delays between the batches, 3 of 42 snapshots fell into a merge and pinned 29 to 42%. It now expects exactly the snapshot's files.

## A million seeds with collections and subscriptions

| Commit | Seeds | Exceeded 120 s | Other failures |
|---|---|---|---|
| `3663b66`, with a draft of `bd98664` | 563,600 from 40,000,000 | 40140222 | 0 |
| `971b796` | 169,000 from 50,000,000 | | 0 |
| `802277c` | 332,900 from 60,000,000 | 63001748 | 0 |

Both slow seeds spent their time in the real store on simulated files, whose tables can have as little as 64 bytes. In the first, each sync of the simulated directory copied all of its entries; it now passes in 8 s.
The second still exceeds the timeout, and passes in 830 s without it. Its profile has the planning of merges and the search for a spare file, which visit every file.

The mutation check missed two rules. `H4_ignore_age_of_heartbeat` was masked by the clients' new backoff, so its scenario now injects the reports. `S1_accept_unverified` no longer changed the outcome of its scenario,
for a reason that was not traced, so that now also checks the witness's verdict. `D1_send_partial_snapshot` needed 5,454 seeds: in its scenario, a scrub found the damage before any snapshot did. A new one damages a cell during the transfer.

## Rare seeds of 0.4.0

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 215523 on `a6db2276` | A repeat with several idempotency keys stayed `overloaded` | The first guess was the bytes of the waiting pool. It was the count of a shard's held replies, 2 in this seed: the replies for the repeat's own prepare and abort displaced its read of a key | Replies for a request's own entry do not count, since B1 bounds them |
| 320495 on `a6db2276` | "A key did not expire" | The key had expired. The workload of collections went on during that check, at more than the write rate of 60 KB/s. Its completions filled the tiny client tables for 60 s, so another shard refused the payment's new client id, as designed | The simulator's error. That traffic now stops after half of the timeout |
| 1013384 on `e8085bac` | A scrub did not restore a lost cell | An earlier request split the shard during the check. The child was repaired, and the check looked at the parent | The simulator's error. The check follows the key |
| 5055262 on `c8ae7bdb` | A shard had no leader for good | A second change of one entry undid the first in memory, so the injector counted that node as recovered, and gave a third of five replicas an old disk. The bad copy was in the WAL, and excluded the node at its restart | The simulator's error. A node with a bad entry gets no second change |
