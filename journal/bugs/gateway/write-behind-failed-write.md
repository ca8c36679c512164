# The gateway ran writes behind a failed write

Found by a model-labelled tester of the gateway.

**Symptom.** A pipeline of 400 writes over a link of 100 kB/s got one `TRYAGAIN`, 200 `ABORTED` and 200 `OK`, so its stored steps had a gap.
A write of 1 MiB behind a refused one, and a pause of the gateway itself, had the same result. Three pipelined increments on stalled disks
all got `INDETERMINATE` and were all applied, although the second and third were promised `ABORTED`. `OOM` stopped nothing.

**Cause.** The gateway inferred the end of a pipeline from 250 ms of silence, or from a time limit. And it merged pipelined writes into one request, with one outcome.

**Fix.** A connection with a failed write never runs another, and is closed once its indeterminate write is resolved, so `SESSION FLUSH` on the next
connection is still true. The timers only decide when to close. Reads continue, since they have no effect. Writes are no longer merged.

**Rejected.**

| Idea | Flaw |
|---|---|
| Resume once the client's kernel has acknowledged the error | Older commands can still be in its send buffer or in a proxy |
| Close with the first error | ioredis resends the unanswered rest on a new connection, and no `SESSION FLUSH` could follow |
| Count any reply as activity that postpones the close | A client that repeats a read and a write at once was refused forever. A second refusal now closes regardless |
| Keep merging, and withhold the replies of a timed-out request until it is resolved | The wait has no bound during an outage, and the client's own timeout then causes a resend |

**Cost.** A failed write costs its client a reconnection, and an immediate repeat on the same connection gets `ABORTED` first.
Pipelined plain writes, which need `--at-least-once`, take a round trip each, except with the later option [`--merge-writes`](../../clients/gateway-merged-writes.md).
In one run of `redis-benchmark -t set` on four overloaded cores with three nodes, one connection with pipelines of 64 fell from 17,700 to 490 writes/s,
and 50 connections with pipelines of 16 from 54,700 to 13,900.

**Tests.** `tests/gateway/test_interrupted_pipeline.py`, `PipelineMergeTest.SubmitsEachWriteAlone` and
`test_open_transactions_share_a_limit_that_spares_small_ones`. The fault scenarios now reconnect after a failed write, and their history no longer
permits a shared outcome.
