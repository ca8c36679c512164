# A trade in one round trip

## Problem

A transaction sent its decider's part after the votes, so it took two round trips and two syncs in sequence.
Trades set the strong p99 of the main job.

## Options

In each, a transaction commits once all parts have durably voted yes. They differ in who resolves the locks of a crashed client.

| Option | Verdict |
|---|---|
| One shard holds the list of parts and decides, like CockroachDB's staging record | Not built. The client must tell that shard before the others, which holds their locks for another commit, or they must keep their votes anyway |
| Every prepare lists all parts, and any shard with a lock cancels the others' ids | Chosen (T6). Cancellations, bars, kept results and their confirmation existed. A decider is the case of a list with one item, also in backups |
| The same, with votes freed by the client's watermark | Not built. It saves 2 of 27 client frames. A client must then hold its watermark back on a healthy shard while another is down |

## Results

`tandemkv-latency-model --workload NAME --rate 200`: 2 ms round trips, 0.2 ms syncs. Each cell is before and after this change alone.

| Workload | p50, µs | Client frames | Peer frames | Syncs |
|---|---|---|---|---|
| `strong` | 2,277 | 11.0 | 14.2 | 10.0 |
| `trade` | 4,547 to 2,282 | 24.0 to 26.7 | 30.5 to 35.8 | 19.9 to 16.2 |
| `keyed` | 4,538 to 2,285 | 24.0 to 26.8 | 30.8 to 36.3 | 19.8 to 16.2 |
| `keyed_trade` | 4,558 to 2,289 | 35.5 to 39.3 | 38.0 to 45.2 | 21.9 to 17.8 |
| `write_and_trade`, whose barrier is gone too | 10,854 to 6,343 | 28.7 | 38.5 to 45.0 | 23.4 to 20.4 |
| `trade_and_read` | 8,890 to 6,739 | 27.8 to 30.6 | 32.5 to 40.6 | 21.9 to 19.4 |

A trade now has six entries instead of four. Real processes: `peak.toml` on five nodes with 16 shards, on an 8-core VM, three alternating runs.

| Run | Form | Purchase p50, µs | Trade p50, µs | Ratio | Strong p99, ms | Operations per core-second |
|---|---|---|---|---|---|---|
| `tandemkv-relay` with 2 ms, 10,000/s | Decider | 2,975 to 3,103 | 5,887 to 6,079 | 1.96 to 1.98 | 10.4 to 11.1 | |
| | Parallel | 3,615 to 3,711 | 3,615 to 3,679 | 0.99 to 1.00 | 7.2 to 10.1 | |
| Loopback, 100,000/s | Decider | 1,279 to 1,615 | 2,495 to 3,039 | 1.88 to 1.95 | 7.1 to 17.4 | 38,300 to 40,600 |
| | Parallel | 1,359 to 1,423 | 1,343 to 1,439 | 0.98 to 1.01 | 4.9 to 7.0 | 38,800 to 41,100 |

The loopback rows are one build, with and without `decider = true`. The relay rows are two builds, which also differ in their batching.

## Costs

- Every shard is locked, so a shard that fails during a trade keeps fields of the others locked until it has a leader again.
  The client therefore waits for all leaders before it sends any part.
- A timeout of any part is `indeterminate`, unless another has voted no.
- Clients and backups need feature level 2. The backup of 0.2.0 would commit a transaction on its first vote, so the nodes' reply has a field that it rejects.

## Errors that the rules avoid

Each has a mutation and a test in `ParallelCommitScenario`.

- T4 confirmed a kept result by asking whether the others had a lock. For an undecided vote, "no lock" can mean that the prepare is still on its way.
  The vote would be discarded, one shard would commit, and the other abort.
- A refused or timed-out prepare needed no cancellation. Now its witness records can commit the transaction.
- A client must not report a prepare as a complete fast write (C3), or its next read passes the lock.

A restarted leader does not know the feature level of a member that is down, which turned the feature off when a machine had failed.
The control state now remembers its first use.

One run upgraded five nodes from 0.2.0 by SIGKILL, while clients of both releases sent the same 6,250 keyed orders and were killed at random.
All 18,438 replies agreed. The totals held in the cluster and in six restored backups, which also answered repeats with the first results.

## Strong writes that still miss the fast path

In the loopback runs, 96% to 98% of purchases and trades were fast, 65% of the claims of contested drops, and no purchase that directly followed a move.
The last took 0.2 to 0.3 ms longer than a fast one, since both wait for one sync, and 2 ms longer through the relay.

| Option | Verdict |
|---|---|
| A witness accepts once its own log has the dependency | Not built. It is safe on paper, but saves only half a round trip, and followers would hold replies |
| The witness record carries the causal write | Not built. That write's result can rest on other sessions' pending writes, so its replay could differ (S2) |

## Reasons for the rules

- **T1** A yes vote and its lock must survive a failover, since the transaction may have committed. A vote that counts follows its dependency in the log (P3).
- **T2** Durable entries decide the outcome, so no coordinator can be lost.
- **T4** The client may crash. If a success were forgotten, another shard would abort a committed transaction. Before the decision, a shard without the lock may still get its prepare.
- **T5** A read has no effect to repeat, and its stored results would fill the log.
- **T6** The client and every shard derive the decision from the same durable votes. A cancellation turns a missing vote into a durable no.
- **T8** A no vote takes no lock, so the votes are of different instants. A decider runs only while all other locks hold (T4).
- **T9** The effects enter the log with the decision, which can follow the acknowledgement, and no later write of the record may precede them. Under release 0.3.0, such a write may have completed.
- **T10** A part that outlasts `lock_timeout` would be cancelled in every attempt. Without renewals, a crashed client would keep its locks.
