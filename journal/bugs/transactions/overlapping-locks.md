# Overlapping locks starved other requests

**Found by** model-labelled testers of release 0.2.0, and again for key scans before release 0.3.0.

**Symptom.** Without any fault, writes of a field timed out while transactions read it, so a `reader` could block writers. So did reads of a record, and key scans, while transactions wrote its fields.

**Cause.** A request waited for one lock at a time, and new prepares took others meanwhile. The [timed intents](../../protocol/transaction-starvation.md) stop only parallel and read-only prepares, and only for 12 ms.
That hid the starvation on loopback, but not with a client that is 30 ms away.

**Fix.** A request that waits for a lock has precedence until it ends (T3). A later prepare that conflicts with it votes no, or waits for it if it may queue. So a request waits only for the
locks that existed at its first wait, which T4 limits to two `lock_timeout` periods, whatever their holder does.

A request gets no precedence behind a lock that T4 has failed to resolve. Otherwise the outage of one shard would stop all transactions on the other fields that the request names.
A prepare in a chain of rivals has none until it is the first, since the chain is not in the order of arrival and could deadlock.

**Cost.** More prepares vote no beside a waiting request, and retry in a queue. A waiting request holds its footprint twice.

**Tests.** `OverlappingLockScenario` (mutation `T3_ignore_precedence`) and `ContentionScenario.RequestBehindUnresolvableLockBlocksNoTransaction` (`T3_precedence_behind_overdue_lock`).

[Start times](../../protocol/lock-order.md) have since replaced the schedule of retries, the lock intents and the leases of the client.
