# Leases starve writes to several records

Found by a model-labelled tester. `leases_starve_write_to_several_records.py` and `leases_fail_transaction.py` in `tests/reproductions/` show it.

**How it showed.** Beside scripts on four records of one shard, an `MSET` of all four completed 19 to 53 times in 10 s, and took up to half of its timeout. Release 0.3.0 completed 1,883. A quarter of the transactions on such records of two shards failed with `conflict`.

**Cause.** `RequestGate::await_lease` queues a write behind one lease, while its other records are leased again. So it waits until none has a lease. A part of a transaction that may not wait fails at once, and holds back no lease either.

**Fix.** A request that waits for a lease holds back later leases on all of its records. A part of a transaction that may not wait for a lock waits for a lease for 50 ms before it fails.

**Tests.** `WaitingWritePrecedesTheNextLeaseOfEachOfItsRecords` and `PartThatMayNotWaitForALockWaitsBrieflyForALease` in `RecordVersionScenario`.
