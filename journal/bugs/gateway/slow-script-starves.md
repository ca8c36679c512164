# A slow script starves on a record that is written continuously

Found by a model-labelled review of the leases of version 0.3.1. `tests/reproductions/slow_script_starves_beside_writes.py` shows it, and is expected to fail.

**How it showed.** A script that computed for 1.5 s between its read and its write got `TRYAGAIN` at `--script-timeout-ms`, whatever the timeout of the writers.

**Cause.** A lease lasted at most 1 s, and the two attempts without one took most of the script's time. Also, a write passes a lease after half of its timeout.

**Fixed.** A lease lasts up to 5 s, and follows the first conflict of an attempt that took 250 ms or more. The delay between attempts is at most 250 ms.
A lease that a write has passed still ends after 1 s, since its attempt has probably failed. The script's `--control`, with a timeout of 8 s, failed before and passes now.

**Open.** An attempt that takes more than half of the writers' timeout, 1 s by default, still starves. A serializable attempt needs its record unwritten from its read to its commit.
If that exceeds a writer's timeout, either the write or the script must fail. Failing the writes would let one slow script interrupt every session that uses the record.

**Cost.** A write with a timeout above 2 s can wait for a lease for up to 5 s instead of 1 s. Nodes of 0.3.1 limit a lease to 1 s.

**Tests.** `test_slow_script_completes_beside_writes_with_a_long_timeout` in `tests/gateway/test_contention.py`, and those with `LongLease` in `RecordVersionScenario`.
