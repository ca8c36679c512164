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

So `pay_two` exceeds 333/s, and `add_two` reaches at least 0.6 of the highest measured rate of `pay_one`. The next section has the probable cause of the 28 failures, whose error codes the script did not print.
An overloaded run understates the capacity: `pay_one` completes 40,000/s, but only 16,180 when 100,000 are offered. The low figures above therefore show no regression.

## A chain of aborts

All model runs above had players without pauses, whose payments reach the queue long before their turn. With `--think-time-us 1500000`, which offers 333/s at random times, only 215/s completed, and some ended in `conflict`.
A trace showed phases of 4 s in which every payment aborted once, at 125/s, between phases at 394/s:

1. The first of the bank's queue is notified (T12), and its other part locks the treasury.
2. An older payment arrives, since the clients' estimates of the time differ. It passes the first, locks the bank, and wounds it at the treasury.
3. The victim's retry is older than the payment that has been notified meanwhile, and passes that in turn.

A run with one client did not start that chain. Now a leading prepare that would pass a notified one waits for its end instead. It holds no lock, so that wait is in no cycle, and it is the first afterwards, so it cannot starve.
Ranking the notified prepare before all other waiters was not built: a part that holds locks would then wait for a younger one without wounding it, and a plain write would lose its precedence.

| `tandemkv-contention-model` | Before: rate; p99 | After |
|---|---|---|
| `pay_two` at 333/s for 14 s, three seeds | 215 to 216/s; 1.74 s; 2 `conflict` each | 332/s; 41 to 47 ms; none |
| The same with 100 clients | 214/s; 1.3 s | 331/s; 41 ms |
| `pay_two` without pauses | 394/s | 394/s |
| `pay_guilds` at 500/s | 492/s; 45 ms | 496/s; 26 ms |
| `trade`, 100 players | 3,677/s; 107 ms | 3,967/s; 104 ms |
| `subset`, 100 players: two records; three | 691/s; 327/s | 790/s; 381/s |

At 90% of the capacity, seven combinations of round trips from 0.2 to 5 ms and syncs from 0.05 to 3 ms had no failure.

On real processes beside other load, with 340/s for 6 s, three alternating runs had 253, 223 and 0 failures before, and 64, 2 and 0 after. A loaded machine serves only about 325/s, so its queue still grows.
On 10 free cores, at `70e1f887`, 333/s had no failure in 8 s, with a p50 of 45 ms, and 360/s had two. The script's completed rate counts a request at its arrival, so above the capacity it overstates that.

## The auction against 0.3.3

`shared_records.py auction=RATE`, with each version's own programs, alternating. Apart from the first row, the 8 cores were shared with builds, and `3b915b50` ran for 2 to 5 s.

| Load | `3fa47af` | 0.4.0 |
|---|---|---|
| 500 players, 100,000/s offered, on 10 free cores, one pair | 50,039/s | 34,698/s |
| 60,000/s offered, eight pairs: median completions per 100 ms, as a rate | 23,000 to 46,000/s; median 36,600 | 18,000 to 40,000/s; median 34,300. Lower in six pairs |
| 40,000/s, two pairs | No failure; p50 83 and 160 ms | No failure; p50 160 and 233 ms |
| 30,000/s under `perf`, one pair | No failure | 4,274 failures |
| 20,000 players and two generator threads, 130,000/s offered, five pairs | 60,000 to 87,000/s | 56,000 to 67,000/s: 6 to 26% less |
| The same at 50,000/s, three pairs: cores of the nodes | 3.11, 3.14, 3.37 | 3.38, 3.57, 3.50 |

So an overloaded auction loses more than the 10% allowed, and **the cause is not known**. Below the capacity, a bid costs the nodes 9% more CPU time at 50,000/s, and the same at 25,000/s.
The locks are not it: the model still has 77,410/s. Nor is the client's batching, since `--batch-interval-us=0` gained nothing. The lock table's index looked new in the profile, but 0.3.3 spends as much there under other symbols.
Entry checksums take about 1%. With 20,000 players the generator's threads were saturated too.

### A second series

It compared `c8ae7bdb` with `3fa47af`, both at `-O2` and with the same relay, in runs of 3 s with 500 players. Its 12 cores were shared with builds, at a load average of 70 to 130 on 32 cores.
The relay waited for a core for up to 61% of the time, and 0.3.3 alone ranged from 8,584 to 30,509 bids/s. **The series neither confirms nor refutes the loss, and did not find its cause.**

| Offered rate and setting | Bids/s of `3fa47af` | Of 0.4.0, in the same order |
|---|---|---|
| 100,000/s, alternating | 21,022; 14,986 | 21,623; 21,984 |
| The same with `nice -n -15`, which did not end the waits for a core | 30,509; 13,361; 16,058 | 33,938; 13,733; 11,614 |
| Those runs with the generator of 0.3.3 | | 13,921; 9,359; 13,280, and 14,184 without `nice` |
| 100,000/s, both versions at once | 18,427; 10,212; 10,531 | 16,772; 13,744; 6,352 |
| The same with `--spin-us=0` | 10,080; 8,584 | 10,665; 8,870 |
| 100,000/s with `--spin-us=0 --threads=3`, alternating | 13,314; 14,309; 12,092 | 15,550; 10,644; 12,485 |
| 100,000/s under `perf`, with and without spinning | 12,735; 11,002 | 11,639; 9,847 |
| 100,000/s with `datagram_clients = false`. The relay forwards only TCP in any case | | 15,656 |
| 20,000/s at a round trip of 20 ms, both versions at once | 4,226; 4,555; 4,673 | 4,187; 4,627; 4,618 |
| The same with a `pacing_interval` of 0 | 5,134 | 5,221 |
| 10,000 and 20,000/s, alternating | No failure; p50 38 and 15 ms | No failure; p50 40 and 26 ms |
| 20,000, 25,000, 30,000 and 40,000/s, both versions at once, with failures in all | 19,945; 22,164; 15,616; 15,573 | 19,095; 21,366; 11,176; 13,759 |

- In the 15 pairs at 100,000/s, 0.4.0 reached 0.60 to 1.47 times the rate of 0.3.3, with a median of 1.03. It was lower in all four pairs of the last row.
- At 20 ms, where the round trips dominate, the versions are within 2%. So a bid needs no more round trips than before.
- At 100,000/s, the single generator thread is saturated in both versions, even without spinning: it ran or was runnable for 93 to 100% of the time, and submitted arrivals 135 to 803 ms late at the p99.
  It also has to submit and fail the excess. Its profiles are alike: 27% in `SessionScheduler` before and 22% now, 18 and 19% in the allocator, and 11 and 10% in the kernel.
- No thread of a node ran for more than 46% of the time at that rate, nor was it running or runnable for more than 75%. Three generator threads gained little, so on this machine the generator was not the only limit.
- Each version's highest rate without a failure was not determined: 20,000/s passed for both alone, and failed for both at once. That search needs idle cores.

Those runs all shared their machine. On an idle VM, `b5a0354f` and `3fa47af` then alternated three times, with `shared_records.py --temporary-directory /dev/shm --duration=4`. Both completed 30,000 and 50,000 bids/s without a failure. Of 100,000/s:

| Generator threads | 0.3.3 | 0.4.0 | Change, % |
|---|---|---|---|
| Default | 52,870; 52,488; 52,450 | 51,243; 53,000; 47,394 | -3.1; +1.0; -9.6 |
| `--threads=4` | 53,730; 53,534; 53,809 | 52,926; 53,105; 53,332 | -1.5; -0.8; -0.9 |

So the large losses need a busy machine, and with more generator threads the loss is about 1%. The runs with 20,000 players were not repeated.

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

## Reasons for the rules

- **T3** The transaction may have committed already, so a reader could see only a part of it. While prepares queue (T7), every committed state has a lock. Without precedence, overlapping locks starve a request.
- **T7** Every cycle of waits has a part that waits for an older one, and a transaction that keeps its start time becomes the oldest. Only T4 would free a lock that follows its abort.
- **T12** The transaction holds no other lock during the long wait, and the hot locks last 1.5 round trips. With a decider they last four or more.
