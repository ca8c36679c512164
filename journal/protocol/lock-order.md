# The order of lock waits

## Problem

A retry had no priority, and deadlocks were avoided by an order of shards that the decider could violate. Six mechanisms made up for that: timed lock intents, precedence, chains of prepares,
the client's leases, a schedule in which only every fourth retry waited, and a rank by hash in admission control. Their state lay in `RequestGate`, `WaitQueues`, `Executor` and `ShardLeader`.
Even so, two hot records admitted one payment per seven round trips, and the loser of a contested drop waited for eight.

All figures without another source are from `tandemkv-contention-model`: 5 replicas, 16 shards, 8 clients, a round trip of 1.5 ms, 200 µs per sync and no CPU time. A run is deterministic, so each is one run.

## Options

A transaction keeps the time of its first attempt, and queues are ordered by it. The options differ in how a cycle ends.

| A cycle ends when | `trade`, 100 players: rate; p99 | `pay_guilds`: rate; `conflict` |
|---|---|---|
| The old mechanisms (`7224ec40`) | 3,383/s; 308 ms | 100/s; 63% |
| The older cancels the younger through T4, and the younger waits without a limit. This is classic wound-wait (`--mutation T7_wound_cancels T7_wait_without_limit`) | 3,809/s; 106 ms | 385/s; 23% |
| The younger gives up after 20 ms. This is wait-die with a delay (`--mutation T7_never_wound`) | 2,620/s; 800 ms | 236/s; 33% |
| A wound makes the younger give up only if it waits for an older one, and the limit remains (chosen) | 3,901/s; 123 ms | 479/s; none |

The last three rows precede the last two steps of the table on hot records. `trade` draws its partner from a Zipf distribution, and `pay_guilds` pays into one treasury and one of 20 guilds.

Classic wound-wait has the best tail on trades. It was not chosen because it cancels holders that are in no cycle, would have to override the deferrals of slow transactions (T10), and cannot end a cycle with
a lock of unknown age: that of an earlier leader, or of a client of 0.3.3. The limit ends all of those locally, also on nodes of 0.3.3, which already know that field.

## Two hot records

| Step (`pay_two`: 500 players with keys) | Payments/s |
|---|---|
| Before: one record queued, then the other prepares, then the decider. 71% of the replies were `conflict` | 90 |
| A parallel transaction whose other parts follow a notice (T12), and leaders that collect the votes. The decision went to the node's own address, which cost the half round trip that it had saved | 300 |
| That decision runs as a local waiter | 334 |
| The other parts skip the witnesses. Their fast votes had left their commits to the batch window | 394 |

With the client's decision a lock lasts two round trips and a sync, so 333/s, one payment per two round trips, needs the leaders. Sending all parts at once was not built:
each waiting payment would keep its player's record locked for the whole queue, which is longer than `lock_timeout`.

## Results

| Workload | Before | After |
|---|---|---|
| Drop with four contenders, no key: the loser's p50; p99 | 11.5; 12.7 ms | 4.4; 6.4 ms |
| The same with keys | 21.0; 25.8 ms | 7.9; 9.7 ms |
| Hot auction with a named decider | 77,280/s | 77,280/s |
| Hot item with keys (`pay_one`), 8 and 250 clients | 54,246 and 54,687/s | 69,768 and 68,927/s |
| Trades of 500 players with keys and pauses: p50; p99 | 7.4; 18.9 ms | 1.9; 7.8 ms |

The rows with keys include the gain of keys without a round of clocks (X8), which came between the runs. With the last step, `pay_guilds` reaches 650/s and `trade` 3,972/s.

Losing a drop does not take one round trip. A simultaneous loser waits for the winner's decision, and its failure must then commit behind it: about 1.6 round trips more than the winner needs.
With a key, a further write stored the failure (I3), which [the votes now do](leading-failures.md). A loser that follows the decision takes one round trip.

## Real processes

`bench/scripts/shared_records.py`: five nodes on tmpfs, a relay with a round trip of 1.5 ms and the generator, on 12 cores of a VM whose other cores were compiling. Runs of 3 or 4 s, one each unless several are listed.
Before is `b1efcafe`, so the rows also include other changes, X8 among them. After is `9c7238b1`. Where more is offered than completes, the excess times out in the players' sessions.

| Case and offered rate | Before | After |
|---|---|---|
| `pay_one`, 100,000/s | 13,913/s | 26,272/s |
| `add_two`, 150,000/s | | 21,995/s |
| `add_two`, 15,000/s | | No failure; p50 6.3 ms, p99 15 ms |
| `pay_two`, 320/s | 76/s; 770 failed | No failure; p50 60 ms |
| `pay_two`, 450/s | | 328/s |
| `auction`, 100,000/s | 29,608, 38,647 and 37,889/s | 40,252, 38,449 and 38,987/s |
| `drop`, 2,000/s: p50; p99 | 15.1; 24.6 ms | 5.6; 12.2 ms |

In those runs, `pay_two` missed one payment per two nominal round trips, 333/s, by 1.5% on real processes. The relay and the nodes' processing add to each of the three trips of a lock; that time was not measured separately.
Later runs on a busier machine did not settle it. Three of 4 s completed 360 to 362/s with 350/s offered, one of them with 6 failures. Four of 6 s, minutes later, completed only 277 to 329/s of 340/s.
In that series, `pay_one` and `add_two` completed 7,482 and 8,608/s.

An idle VM of 32 cores settled both, with runs of 4 s at `9885cde2` and `a73e617a`:

| Case and offered rate | Completed per second, on tmpfs | On the disk |
|---|---|---|
| `pay_one`, 25,000 and 40,000/s | All, with a p50 of 12 and 130 ms | |
| `add_two`, 25,000/s | All, with a p50 of 9.2 ms | |
| `pay_one`, 100,000/s | 16,180 | 12,336 |
| `add_two`, 150,000/s | 23,924 | 17,966 |
| `pay_two`, 340/s | 344, with **28 failures** | 352, with no failure and a p50 of 8.6 ms |
| `pay_two`, 380/s | 389, with no failure and a p50 of 381 ms | |
| `pay_two`, 450/s | 419, with 181 failures | |

So `pay_two` exceeds 333/s, and `add_two` reaches at least 0.6 of the highest measured rate of `pay_one`. The cause of the 28 failures is not known, since the script prints no error codes.
An overloaded run understates the capacity: `pay_one` completes 40,000/s, but only 16,180 when 100,000 are offered. The low figures above therefore show no regression.

## What was removed, and what was not

The lock intents, the client's leases, the retry schedule and the reaction to a blocked part are gone, and the chains became a queue by age. One rule replaces the intents: a part that is not queued waits for one older lock, and fails at the second.
The losers of a drop then need no retry, while clients still learn of a hot record.

Precedence remains, as the order of the queue. The rank in admission control concerns memory for replies, and remains too. Nodes still serve the leases and the report of a blocked part, for clients of 0.3.3.
Below cluster version 4, a decider that I2 or T8 fixes on a lower shard now has only its growing wait, and no lease.
T8 still inverts a condition so that the highest shard decides, which nodes of 0.3.3 need.

## Wrong guesses

| Guess | What happened |
|---|---|
| Wounds make a limit after the notice unnecessary | A leading prepare then met a lock of an outage. Its transaction kept the other hot record for 0.85 s, since all waiters there were younger |
| Any waiter should wound | Reads then sent a message per tick for each lock of an outage, and no cycle needed them |
| A plain request can take the leader's time as its start time | Not built. A client with a late clock would pass it for as long as it is late, so it precedes by arrival |
| The limit suffices against clients of 0.3.3 | The simulator agreed, but real programs did not. With 12 threads of each release naming opposite deciders on two records, the new client completed 25 transactions in 4 s and the old one 74, with 27 conflicts. The old parts never yielded, and the new ones doubled each stall. Now an old part's arrival stands for its start, and wounds work both ways: 1,406 and 1,153, with no conflict |
| The same holds against nodes of 0.3.3 | A new client completed 23 transactions in 4 s, an old one 2,551. Without start times the client therefore keeps the order of the shards: 2,593 |
| A named decider can always be kept | Opposite deciders then deadlock in most attempts: 1,146 transactions against 2,057 of the old client. Ignoring the name when several parts are hot gave 4,592 against 2,829 |
