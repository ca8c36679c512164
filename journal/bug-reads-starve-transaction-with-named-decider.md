# Reads starve a transaction whose named decider is on the lower shard

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/reads_starve_transaction_with_named_decider.py` shows it. Release 0.3.0 starves such a writer too.

**Symptom.** Beside 8 sessions that read both of its records, a writer completes 1 to 3 transactions in 4 s, and others fail with `Conflict`. Without `set_decider`, it completes over 500.

**Cause.** This is what [the fix for other deciders](bug-one-reader-starves-transaction.md) left: `choose_decider` returns a named decider before it tests for the fifth retry.

Open.
