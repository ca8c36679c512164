# Review of parallel commit, batching and the gateway's write rule

Model-labelled. A reviewer who wrote none of it read the code of T1 to T7 and I1 to I5, the backup's resolution of locks,
the batching rule, the client's overload control and the gateway's write rule. Each finding was reproduced before its fix.

## Findings

| Input | Result | Fix |
|---|---|---|
| With `--at-least-once`: `GETDEL`, `GETSET`, `SET ... GET`, `GETEX`, or `GET` and `DEL` in one block, on a record with `coins` and the field with the empty name | The plain write ran. The test of the record's type counted as proof that it is empty, although that test was skipped | A condition that can be skipped proves nothing |
| 12 rivals keep trading two records, and another session reads one causally | A timeout in 3 of 3 seeds. Each decision commits together with the next queued prepare, so the committed state always had a lock | A causal read that meets a committed lock runs as a strong read does at the leader (T3) |
| The same, with a strong read of both records | `conflict` at the timeout in 2 of 3 seeds. Its prepare waited in the queue, and then voted no because of the writers behind it | Lock intents spare a prepare that has queued. Both reads now pass 30 of 30 seeds |
| An overload ends, and the client's next writes complete on the fast path | The client refused the 33rd, and each refusal prolonged the overload. It counted those writes as unread | Fast replies and refusals prove a read too |
| A write's reply is lost, and the credentials or `strong_only_fields` change before its retry. Also in 0.2.0 | A final error for a write that was applied. For a part of a transaction, the client would abort the others | The client cancels the id first (R5) |
| A transaction is indeterminate, since a shard other than its first is unavailable | The session's next request did not fail early (H6) | Every shard of the transaction counts |
| One caller trades sequentially. In a model of one connection, with a round trip of 2 ms and syncs of 0.3 ms | Each trade waited 0.65 ms for a batch. A decision and the next prepare are two items per round trip, which looked concurrent | A client with one running request sends at once |

The second fix first had a fault of its own: a sliced read could start on the latest state, and finish as a causal read without the wait
for the commit. U2 now starts it again. Ignoring locks that are newer than the read was rejected: one request could then see a write
that follows the transaction, and not the transaction.

No seed had shown the two starvations. A scenario now keeps a lock's queue full.

## No fault found

These executions were followed by hand, and none commits a part of a transaction or applies a key twice.

| Execution | Why it is safe |
|---|---|
| A shard discards its vote while its commit decision is pending, and a failover restores the lock | The others have committed their decisions, and keep their votes until this lock is gone |
| A deposed leader confirms a release, or answers a cancellation | The request carries the epoch of the decision (E2), and a committed vote never changes |
| A fast no is replayed | S2 gives the same outcome, and a new leader has no lock intents |
| A prepare arrives after the abort, or after its client has expired | Its shard finds the other part's no, cancellation or watermark |
| A repeat fails on the effects of the first request, whose key is still locked | The write of I3 waits for that lock, and finds the outcome |
| A backup's cut lies between two decisions | The decided shard still keeps its vote |
| A node of 0.2.0 decodes a footprint, a witness record or a control state | Empty values are valid, and the added fields are absent below feature level 2 |

## Left as it is

- The outage of any shard of a parallel transaction keeps the locks of all others. Before, only the decider's did.
- A node does not check the feature level of a parallel prepare. It relies on the client.
- The `backup` command of 0.2.0 fails if its cut has a lock of feature level 2.
- A program without an I/O thread that has polled continuously, and then stops, leaves its last batch of concurrent requests unsent until it polls again.
