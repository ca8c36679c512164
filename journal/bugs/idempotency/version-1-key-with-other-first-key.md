# An idempotency key of 0.1.0 was missed if its repeat had another first key

Found by a model-labelled review of the journal of version 0.2.0.

**How it showed.** A payment that 0.1.0 had applied ran again after the upgrade if the repeat named its records in another order.

**Cause.** The name of a version 1 record includes a hash of the command's first key, so a request can test only one of the
possible names.

**First fix, in 0.3.0.** Each leader scans its shard for version 1 records, and claims their keys in the present format with the same deadline.
The bug remained until the scan reached a key, which took up to two checkpoints. `FLUSHALL` and `delete-prefix` could delete a record before that.

**Fix (I6).** The change of the map that gives an upgraded cluster its id also lists all shards as unconverted. Leaders refuse keyed requests until the list is empty.
A leader waits for the replay of its witness records and for the old release's prepared transactions, requests a checkpoint, scans, and reports its shard.
Key scans list the old records only if their prefix asks for them.

**Cost.** After the upgrade from 0.1.0, keyed requests get `overloaded` until every shard has had a leader and converted its keys. `status --check` waits for that. A tester measured about 60 s for 480,000 keys on four loaded cores.
A cluster that 0.2.0 or 0.3.0 has upgraded has only the first fix, and its old keys end a day after that upgrade.

**Test.** `tests/identity/test_version_1_keys.py`, on a data directory that 0.1.0 wrote. The wait for prepared transactions has no test.
