# An idempotency key of 0.1.0 is missed if its repeat has another first key

Found by a model-labelled review of the journal of version 0.2.0.

**How it showed.** A payment that 0.1.0 had applied ran again after the upgrade if the repeat named its records in another order.

**Cause.** The name of a version 1 record includes a hash of the command's first key, so a request can test only one of the
possible names.

**Fix.** Each leader scans its shard for version 1 records, and claims their keys in the present format with the same deadline, as
a restore does.

**Cost.** One scan of an empty range per shard and term. In the day after an upgrade from 0.1.0, each new leader repeats the
claims of its shard.

**Test.** `tests/identity/test_version_1_keys.py`.

**Still open.** Until the scan has reached a key, that key has the scope that 0.1.0 documented: its first key. The scan starts with
the first checkpoint after the upgrade, and reaches the last writes before the upgrade with the next one.
