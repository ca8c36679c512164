# A sole replica that stops while its WAL waits for space refuses its next start

Found by a model-labelled tester, with `tests/reproductions/stop_on_full_wal_disk_prevents_start.py`.

**How it showed.** With `replica_count = 1`, writes to `wal/` failed with ENOSPC, and the node got SIGTERM. Its next start called the WAL corrupt, and advised to restore a backup or delete `wal-end`. No acknowledged write was missing. Version 0.3.1 does the same.

**Cause.** `PosixWalDisk::write_blocks` (src/wal/posix/posix_wal.cc) returns without having written once the node is closing. `SegmentedWal::write_fragments` (src/wal/segmented_wal.cc) then notes that batch in the end record.

**Fix.** A closing node writes no end record. It acknowledges no batch from then on either.

**Cost.** None.

**Test.** The script, which CI runs.
