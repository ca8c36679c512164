# Continuous writes starve blocking pops, scripts and `WATCH` blocks

Found by model-labelled testers in version 0.3.0. `producers_starve_blocking_pop.py` and `plain_writes_starve_watched_block.py` in `tests/reproductions/` show it.

**Promise.** Lists, scripts and `WATCH` are the same as in Redis (docs/redis-migration.md).

**How it showed.** In 12 s beside 50 connections that push, two connections popped 45 elements with `BLPOP`, and 3,517 with `LPOP`. Blocks after `WATCH` that also incremented a hot counter completed 15 to 50 times, against 69,000 plain writes.

**Cause.** Such a command previews its steps, and commits only if the versions of its records are unchanged. Any write in between repeats it, and nothing ever held the writers back.

**Fix.** After two conflicts, the command leases all records of its last attempt at their leaders (protocol.md, G4). Other writes wait until the attempt ends, and then run before the next lease, so the two kinds alternate.
The gateway remembers those records for 1 s, and the next commands on them lease at once. In one run on a loaded machine, the scripts then gave 639 pops beside 32,316 pushes, and 563 blocks beside 31,141 writes.

**Failed attempt.** The first version deadlocked until the lease expired, which a load of scripts and transactions on four records and two gateways showed as waits of 1 s and some `TRYAGAIN`.
The holder's commit waited for a read lock, or for a request with precedence (T3), and those in turn for its lease on a higher shard. A lease now excludes read locks, and its holder passes precedence.
In one run of 20 s each on a loaded machine, that load completed 8 writing scripts and 27 `BLMOVE` without leases, and 793 and 998 with them.

It also [starved other writes](../transactions/leases-starve-writes.md).

**Rejected.**

| Idea | Flaw |
|---|---|
| Queue plain writes in the gateway | Other gateways and native clients still starve the command |
| Make a pop or a block one conditional request | Scripts need the previews, and a keyed command must know its reply before it commits |
| Lease each record at its first read | The order is the script's, so it deadlocks with transactions and other leases |
| Let every part of a transaction wait for long | It may hold a lock that the lease's holder needs |
| Lease after one conflict | A single write would serialize all running reads of a record |

**Cost.** While such commands compete for a record, each other writer gets one write per attempt, causal writes included. A lease whose gateway has crashed delays writes until it expires, after 100 ms to 5 s.
An attempt that takes longer than half of the writers' timeout [can still lose](slow-script-starves.md), and one that reads a record outside its lease can deadlock with a transaction until the expiry.
There is no new format: older nodes ignore the operands, and older gateways do not send them.

**Tests.** Those with `Lease` in their names in `RecordVersionScenario`, and `tests/gateway/test_contention.py`.
