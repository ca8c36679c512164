# One transient read error stops a shard whose quorum needs a snapshot

Found by a model-labelled tester, with `tests/reproductions/transient_read_error_in_urgent_snapshot_stops_shard.py`.

**How it showed.** One of three nodes was lost, and another needed a snapshot. One read of that snapshot failed with EIO. The shard then elected leaders without end, also after a restart, although no byte was damaged. `status` said only "leader 1 cannot commit yet". Version 0.3.1 does the same.

**Cause.** The replica stores that it is unreadable, and then sends no snapshot (src/shard/snapshot_transfers.cc). Only a scrub clears that, and its marker needs the commit that waits for the snapshot.

**Fix.** An unreadable leader without a successor reads all of its cells by itself while a follower needs a snapshot. If that succeeds, it becomes unconfirmed, as after a scrub.

**Rejected.** Letting it send the snapshot anyway. It would resign before a long transfer ends, and the receiver may discard its own cells to make space.

**Cost.** With lasting damage, it repeats that read up to the damaged record, within `scrub_bytes_per_second`.

**Test.** `DamageScenario.SendsSnapshotThatQuorumNeedsAfterTransientReadError`.
