# The fast path at 2 ms, idle nodes, overload and degraded clusters

`bench/scripts/measure_all.py` has a section for each. These runs are on 8-core VMs, mostly at 40% of the
workloads' rates. Their undisturbed causal p99 is 1 to 4 ms, so they cannot settle a limit of 1.5x or 2x
on it. Their kernel packs threads on few cores: pinning each loop to a core and the generator to others
lowered the causal p50 at 100,000 operations/s from 1.4 to 1.5 ms to 0.4 to 0.8 ms.

## The fast path at 2 ms

A polling relay delays all connections, and the measured round trip is 2.1 to 2.4 ms. At 5,000
operations/s, the strong p50 against that without witnesses was:

| Machine | Ratios | Strong p50, ms |
|---|---|---|
| 1 | 0.59, 0.58, 0.60 | 2.85 to 2.94 |
| 2 | 0.58, 0.61, 0.59, 0.56 | 2.78 to 3.07 |
| 3, with a noisy disk | 0.59, 0.59, 0.66, 0.55, 0.70; 0.65 at 500/s | 3.10 to 3.65 |

One synchronous write takes 0.33 ms, but five at once on one disk take 0.55 ms each. A round trip of 2.17 ms
and that sync allow 0.56. The remaining 0.2 ms is probably wake-ups. Writing the WAL on the loop's thread,
an uncommitted experiment, saves two of those, but gave 2.81 to 3.10 ms on machine 2 and blocks the loop.
The product is unchanged.

## Idle nodes

A node with 400 shards made 5,900 epoll calls per second. It runs timers in slices, and the polling policy
took the zero waits between slices for frequent input. It now ignores them. A node that has had no request,
WAL write, waiter or link change for `failure_timeout` also ticks every 100 ms in place of 20 ms. Both
changes together, not measured apart, took a node from 1.66% of a core to 0.75% with 16 shards, and from
3.33% to 1.14% with 400. The rest is 40 wake-ups per second, for heartbeats.

## Overload at three times the capacity

Five nodes share two cores. The first definition of capacity, the highest rate with a median of 20 ms, was
too lenient: the overload completed 199% of it. With the highest completed rate (173,000 to 289,000):

| Completed, of capacity | 93% | 120% | 126% | 146% | 126% |
|---|---|---|---|---|---|
| Normal after, s | **2.8** | 0.8 | 1.9 | 1.0 | 1.8 |

Shares above 100% show that 3 s runs straight after a bulk load still underestimate the capacity.

## Mass expiry stalls the loop

With the default `checkpoint_interval`, a short run never stores its records, so the background expiry finds
none, and the worst p99 of 100 ms was 8 to 25 ms. With an interval of 4 s it was 123 to 180 ms. Single
iterations took up to 165 ms, in `memmove` and its page faults. With the same checkpoints and no expiry,
none took over 15 ms. The caller of that copy was not identified, and no change aimed at it.

On the 32-core machine, at `f58998d`, it did not recur in three runs: the worst p99 of 100 ms was 6.7 to 8.2 ms.
The longest iteration was 6 ms in the run that excluded the bulk load, and 26 ms, with page faults, in those that included it.

## Others

| Case | Result |
|---|---|
| The fast path after an auction | Returns within 0.2 s, in three runs |
| A follower that runs 10% of the time | No failure. Causal p99 before / during: 3.8 / 5.8, 2.0 / 1.5 and 3.3 / 4.0 ms |
| 3 of 5 replicas | Strong p50 before / during: 1.22 / 0.97 and 1.70 / 0.95 ms. Strong p99 is 15 to 51 ms while the two return |
| A node dies, at 45,000 operations/s | Sessions on one unaffected shard: p99 3.0 ms before and at most 2.4 ms later; in another run 7.7 and at most 11.9 ms |
| Escrow auction at 12,000 bids/s | Others' causal p50 rose 1.4x with one generator thread and 1.1x with three. The nodes' profile is flat |

The spike of 82 ms in earlier runs was the p99 of all sessions at the moment of the kill, a tenth of whose
shards were down for up to 89 ms. Their second spike, 1.6 s later, was not reproduced at this lower rate.

## Why an auction slows other records

On the 32-core machine at `b67c143`, with pinned loops and only causal traffic beside the auction, so that a shard's p99 is a
causal one. Three alternating runs of 4 s, p99 by shard in ms:

| Load | Other shards of the auction's leader | Shards of the other four nodes |
|---|---|---|
| No auction | | 0.22 to 0.26; 0.26 to 0.70; 0.22 to 0.26 (all five nodes) |
| Plain | 0.83 to 0.90; 1.0 to 1.2; 0.38 | 0.35 to 0.77; 0.58 to 0.90; 0.21 to 0.24 |
| Escrow | 1.3; 0.64; 0.70 | 0.51 to 0.83; 0.42 to 0.48; 0.35 to 0.64 |

The p99 follows the node, not the shard, and the leader's node is the slowest in all six auctions. So requests queue behind the
bids in its one event loop. The other nodes slow down too, probably because each of the five replicates the record, and with
escrow leads prepares. Not tried: moving the leader's other shards away, or a share of each iteration per shard.

A later series at `f779ef3` ran three variants alternately, four times each. The others' p99 during a plain auction, as a multiple of that before it:

| Variant | Ratios | Bid p99, ms |
|---|---|---|
| Unchanged | 1.1, 1.3, 1.4, 1.4 | 2.1 to 4.6 |
| A `batch_window` of 1 ms, for shorter iterations | 1.8, 1.0, 1.2, 1.2 | 2.2 to 3.1 |
| Ten generator threads, so that fewer bids share each connection | 6.5, 1.7, 1.6, 1.9 | 2.2 to 7.9 |

Neither helps; more connections probably mean smaller batches. The p99 before the auction is 0.18 ms, so the limit allows 0.09 ms more.

## Memory growth under lag

The node grew by 128 MiB with a backlog of 166,000 entries, and by 64 MiB when the backlog passed 100,000. The heap reserve grows in steps of 64 MiB, to 1.5 times the usage.
Without it (`memory_bytes = "3000MiB"`), the same run grew by 82 MiB, and ordinary traffic alone by about 8 MiB/s of the 14. One run each. Steps of 32 MiB were not built: the allocator takes
only 64 regions. The reserve stays, since it keeps page faults out of the event loop.
