# A transaction with a named decider never passes a lease

Found by a model-labelled tester. `tests/reproductions/lease_starves_transaction_with_named_decider.py` shows it.

**How it showed.** A gateway was killed during a script's lease of 3.6 s. A transaction that named the leased record as its decider, below its other shard, failed with `conflict`. All other requests passed the lease after half of their timeout.

**Cause.** Such a decider makes only short waits (T7). At their end the leader answers with a conflict, and does not shorten the lease. In 0.3.1, a lease ended after 1 s.

**Fix.** A request with at most 2 s of its timeout left limits a lease to 1 s from its start as soon as it meets it. With the default timeouts, a lease then delays as it did in 0.3.1.

**Cost.** One such request makes a script of more than 1 s lose its attempt.

**Test.** `RecordVersionScenario.LongLeaseFailsNoTransactionThatMakesOnlyShortWaits`.
