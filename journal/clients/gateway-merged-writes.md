# Merged writes in the gateway

## Problem

Since the fix of [writes behind a failed write](../bugs/gateway/write-behind-failed-write.md), a connection has had one write in flight, so ioredis,
which has one connection, got 852 writes/s. The goal was a pipeline of 200 writes at 20 times the speed of `3fa47af`, with the same behavior after a failure.

## That goal cannot be met in full

The gateway promises (a) that every write behind an `INDETERMINATE` one gets `ABORTED` and has no effect, and (b) an answer soon after `--timeout-ms`.
It can be cut off at any instant, and must then answer from what it knows. By (a), it may then be unsure of only one write. So it cannot send the message
that lets write n + 1 take effect before it has learned the outcome of write n, and each write costs a round trip. No help from the nodes changes that.

| Idea | Flaw |
|---|---|
| Prepare all writes, then commit them | The commit can time out, with all of them in doubt |
| Send all at once, each conditional on its predecessor | Keeps the order, but any prefix may have been applied |
| A deadline after which the nodes refuse the request | The gateway still does not know whether it arrived in time |
| `INDETERMINATE` for all that shared the request | Gives up (a). It was the bug: redis-py raises only the first error |
| Close the connection without replies | Libraries resend, so plain writes run twice |
| Withhold the replies until the request is resolved | Gives up (b) |

## Decision

The last row, behind `--merge-writes`. It is off by default: when a shard loses its majority under load, a connection with a merged request in flight
stalls for the whole outage, with the commands for all other shards, and a client's own timeout then causes a resend. Without the option, neither happens.

- The first write of a pipeline runs alone, and the shard that has just answered is the decider of the next request. A prepare that times out is a certain abort,
  so an outage that began before the pipeline gives the same replies as without the option. That costs one round trip each time the queue has been empty.
- A request that had no effect falls back to single writes, and a transaction makes one attempt, as [before](gateway-pipelines.md).
- After a timeout the connection runs no further write, even if the request was applied: its client may have left and written again elsewhere.
  The first version answered the next write with `ABORTED`, although no error preceded it. It now gets `TRYAGAIN`.
- A stopping gateway cannot wait, and R7 can make an outcome unknowable. All merged writes then get `INDETERMINATE`, so (a) does not hold there; they are still atomic.
- A request stores one outcome, but each idempotency key needs its own. The gateway previews the writes (G3), and commits them with conditions on the versions and
  with each key's record in the usual format, so the nodes need no change. Several `StoreOutcome` operations per request would save the preview, but need a new cluster version.
- The queue has 1,024 plans instead of 256, since a keyed block is four commands.

## Measurements

`bench/scripts/time_gateway_pipelines.py`: milliseconds per pipeline of 200 increments on new records, in three alternating runs, each the median of 9 pipelines.
Five nodes with 16 shards, the gateway and the client shared four cores of a **busy machine** (32 cores, load average 84). Keys have the tag of their record.

| Form | Records | `3fa47af` | `--merge-writes` | Speedups |
|---|---|---|---|---|
| Plain | 1 | 208, 218, 195 | 3.7, 3.0, 3.6 | 56, 74, 54 |
| Plain | 200 | 239, 253, 209 | 6.7, 6.7, 4.5 | 36, 38, 47 |
| `APPLY ID` | 1 | 142, 142, 203 | 4.0, 5.2, 5.2 | 35, 27, 39 |
| `APPLY ID` | 200 | 226, 208, 245 | 10.7, 11.4, 6.2 | 21, 18, 39 |
| `MULTI` with a key | 1 | 182, 197, 167 | 4.8, 5.3, 5.2 | 38, 37, 32 |
| `MULTI` with a key | 200 | 182, 208, 208 | 12.5, 13.0, 12.3 | 15, 16, 17 |

An earlier series with three nodes, whose single writes were faster, had speedups of 30 to 41, 25 to 36, 31, 14 to 19, 20 to 24 and 12 to 17 in these rows.
So keyed writes on many shards miss the factor of 20. They take four round trips in sequence: the first write, the preview, the prepares and the decider.

With 50 connections and pipelines of 16 (`time_gateway.py`, three alternating runs), the option raised `SET` on a million keys from 17,800 to 21,500 per second
to 31,900 to 34,800, and `HSET` on one record from 30,200 to 34,800 to 114,000 to 155,000. Contended merges across shards, and their cost to other clients, were not timed.

## Tests

`tests/gateway/test_merged_writes.py`. Its tests failed without the version conditions, the conditions on the keys, the check for blocked pops, and the wait for the outcome.
A build with the option always on passed all of `tests/gateway`, the five reproductions of writes behind a failed write, `gateway_failover` and `client_interfaces`.

## Repeated at the end

At `318e43f2`, with a load average of 35 and against a build of `3fa47af` with `-O1`, the six rows had speedups of 55 to 89, 22 to 36, 38 to 57, 22 to 26, 29 to 37, and 14 to 24.
With default settings, `time_gateway.py --runs 3` had 703 `SET`/s (672 to 780) and 3,817 `GET`/s on one connection, and 18,072 (17,401 to 19,455) and 49,180 (38,168 to 63,830) on 50.
