# Entries and witness records that keep the checksum of their author

## Problem

Every checksum was computed by the replica that stored the bytes: in the WAL, and in the store's tables. So nothing tied an entry to its author.
In `catch_up_before_scrub_outvotes_right_replica.py`, one follower changes a digit of an Append while the third replica is down. It then leads, and the third catches up from its log.
The next scrub sees two equal replicas, and rebuilds the only right one. [Release 0.3.3](../bugs/damage/catch-up-during-conflict.md) covered only a catch-up that follows the scrub.

## Options

| Option | Result |
|---|---|
| A checksum per Append | The wrong sender computes it over its wrong copy |
| Every replica that catches up is unconfirmed | A wrong leader and its copy then outvote the only right replica |
| **A checksum per entry, from the leader that creates it** | Chosen (L4). 4 bytes per entry, and one XXH3 pass at creation, at a follower's merge and at the application. Its effect on throughput was not measured |

The seed has the shard, term, index and kind, so an intact entry at the wrong position is bad too.

## Where the first design was wrong

- **It put the checksum at the end.** Pending versions and large replies rely on the effects being the suffix of an entry. After the first byte it disturbs nothing, and `Entry`'s decoder skips it.
- **It had one flag bit.** A change of that bit would make an entry look like one of cluster version 3, which has no checksum. The flag has two bits.
  A changed size can do the same: the second byte of a size looks like a kind. So a run is cut after the last entry that has passed a test. `EntryChecksumTest` changes every bit of a run.
  A change of both flag bits still passed, and so did [some changed sizes](../bugs/damage/phantom-entry-in-known-run.md). Now every entry of a log has a checksum.
- **It let the excluded replica be verified as usual.** V1 verifies a replica once the last view names its boot id. That is already true here, so the replica would count again at the next heartbeat, without the entries
  that it had acknowledged. The hard state now has the position that its log must reach first. That of the commit index would block a shard whose quorum needs this replica.
- **It only marked a leader with a bad applied entry as diverged.** The leader also trims its log, so that a follower which it needs for a quorum gets the entry from the WAL.
- **It verified deferred effects again before the store takes them.** That would be another pass on most followers, on the store's thread, which cannot repair anything. A change there affects only that replica's cells, like any other
  error in a cell, and the scrub finds it.
- **It missed four readers**: the view that each Append announces, the pending entries of a new leader, the history, and a subscription that resumes.

A refusal needs no retransmission of its own: the reply's index stops before the entry, so the next Append or heartbeat mismatches.
A sole replica cannot catch up. It stays excluded until an operator vouches for it.

## The same kind elsewhere

| Copy | Decision |
|---|---|
| Catch-up from the WAL | The leader verifies what it reads, and sends a snapshot instead of a bad entry |
| Witness records | A replay sorted the copies of a request and took the one at the threshold. A changed copy could so replace an acknowledged write on all replicas, with a fresh checksum. The client now adds a checksum of the id and the operations (S7), which makes a stamped request up to 13 bytes longer |
| Snapshots | No checksum from an author exists for a cell. The receiver is unconfirmed, so it outvotes nobody, and a scrub follows at once (D4) |

An error in the request that a leader executes, in its cells, or in a pending entry that a later request reads, precedes the checksum of the resulting entry. It still reaches all replicas alike.

## Tests

`EntryChecksumScenario` and `WitnessChecksumScenario` have a scenario for each verification, and the mutations `L4_*` and `S7_*` remove each. Of the first 3,000 seeds, 984 refused a changed Append, 386 discarded an own entry,
and 9 found one in their WAL.

The scripts for conflicts between replicas changed received bytes, which now causes no divergence. They change a cell instead (`value_fault_shim.c`). Two that needed a wrong entry to spread are deleted.
Their bugs keep the tests `DamageScenario.ReplicaThatCatchesUpDuringConflictOutvotesNoOther`, `ConflictScenario.KeepsVersionWhoseReplicaHasHadReadError` and `.DisputedCopyIsNoReasonToReplaceTheOtherVersion`.
With a snapshot as the wrong copy, all three variants of those scripts still pass on real programs.

The longer entries made a [backpressure scenario](../bugs/testing/backpressure-bound-depends-on-seed.md) fail, whose bound was wrong.

## Reasons for the rules

- **S7** A replay makes one witness's copy the entry of all replicas, which no scrub could then find.
