# A sole replica does not notice a lost end of its WAL, or an old disk

Found by a model-labelled tester in version 0.2.0.

**How it showed.** With `replica_count = 1`, after a clean stop and a reboot, zeroed last blocks, deleted last segments and an old
copy each made a strong read return an overwritten value.

**Cause.** Without the marker, a lost end looks like a torn write, and no leader checks the replica.

**Fix.** A sole replica stores its WAL's durable end in the node metadata: at a clean stop, with each cursor, and otherwise every 5 s between checkpoints. It refuses a WAL that ends earlier.

**Cost.** While it is written to, a sole replica writes one small batch to its store every 5 s. The node metadata has one more
field in data format 4.

**Test.** `test_sole_replica_refuses_wal_without_its_end` in `tests/identity/test_wrong_files.py`.

**Wrong guess.** An interval of 1 s took enough from a slow store to fail `BackpressureScenario`.

**Still open.** After a crash and a reboot, damage to the batches that followed the last stored end goes unnoticed. So does an
old copy of the whole directory after a reboot. No fix exists for that: every byte that the node can read is the same as at a
time when that disk was current, and it must serve then. `sole_replica_loses_wal_end_unnoticed.py` shows it as `old_disk`.
