# An unused key spreads a shard's outage to a script

Found by a model-labelled tester. In `tests/reproductions/unused_key_spreads_outage_to_script.py`, nearly all runs of a contended script fail, although it uses only a record of a shard that serves.

**Cause.** After two conflicts, `run_transaction` (src/gateway/transaction.cc) leases all of `KEYS`. `RecordLease::acquire_records` throws if one of their shards is unavailable.

Open.
