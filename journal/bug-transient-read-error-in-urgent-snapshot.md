# One transient read error stops a shard whose quorum needs a snapshot

Found by a model-labelled tester, with `tests/reproductions/transient_read_error_in_urgent_snapshot_stops_shard.py`.

**How it showed.** One of three nodes was lost, and another needed a snapshot. One read of that snapshot failed with EIO. The shard then elected leaders without end, also after a restart, although no byte was damaged. `status` said only "leader 1 cannot commit yet". Version 0.3.1 does the same.

**Cause.** The replica stores that it is unreadable, and then sends no snapshot (src/shard/snapshot_transfers.cc). Only a scrub clears that, and its marker needs the commit that waits for the snapshot.

Open.
