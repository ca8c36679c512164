# Overload

## Problem

At twice the capacity (1.5 million operations/s offered to 5 nodes), the leaders kept accepting causal
writes while replication fell behind. The backlog reached 580,000 entries, nearly every strong request
timed out, 164,000 writes were indeterminate, and 8 s after the overload the p99 was still 2 s.

The backlog cap (B1) had been expected to pace this. It is per shard, and no shard reached it for long.

## Causes

1. Every connection was read up to 256 KiB per iteration. Fourteen clients could add 3.5 MiB of
   requests, but the link to a follower carried 256 KiB.
2. Requests waited in socket buffers for most of their timeout. The server cannot see that wait, so it
   executed requests that their clients had given up, and then their cancellations.

## Options

- **Deadlines in wall-clock time**, so that the server can drop stale requests. It would make
  availability depend on clocks, and the server would still read and decode them. Not built.
- **A fixed window per connection.** Requests that wait for a lock or a lagging shard would fill it.
  Not built.
- **Chosen:** clients are read up to 16 KiB per iteration and peers up to 1 MiB. The client refuses a
  new request with `overloaded` if replies show that the node's input queue is longer than an eighth
  of the timeout. Order on the connection makes this measurable without the server's help.

With both changes, in the same run: the backlog peaked at 37,000 entries, no write was indeterminate,
747,000 operations/s completed during the overload, and the median was normal within the first 2 s
after it. The two were not measured apart.

## Catch-up after a lag

Lifting a throttle on 167,000 pending entries raised the causal p99 of sessions on *other* shards from
9 to 160 ms (on a loaded machine). The window of 4 MiB let 30,000 entries commit, and be applied, in
one step. With 512 KiB, on a quiet machine, their p99 is 2.7 ms during the 2 s of recovery.

## Elections under overload

On 1,000 machines, overloaded leaders lost their terms. The fault suite's `*_overload` scenarios reproduce
that with 1,000 clients and one limited node. Each figure is the elections of one run.

| Change, each on top of the last | CPU | Uplink | Downlink |
|---|---|---|---|
| None, 8 s | 8 | 8 | 8 (at 4 Mbit/s) |
| Handlers get 10 ms per iteration, and a busy loop always reads its links | 0 | 8 | |
| The round trip extends a link's timeout | 0 | 0 | 8 (at 4 Mbit/s) |
| None, 15 s | 10 | 16 | 10 (at 12 Mbit/s) |
| Both changes | 0 | 10 | 2 |
| A leader with congested links refuses causal requests, and the extension is half as large again | | 0 | 0 |

Links had waited their turn among all ready connections. On a full network queue, TCP backed off for
seconds, so longer timeouts alone only postponed the election. Socket priority for links was not built:
snapshots use them too, and would starve the replies to clients.

The cost: an election had moved the load off the slow node. With 2.5% of a core, 34,213 requests now
failed instead of 215, and as timeouts, since clients with few requests each do not detect the queue.
A failure during congestion is detected up to 2.7 s later. Handing over leaderships was not tried.

## An open question: recovery at `662c2fe`

The `overload` section of `measure_all.py` took 2.9, 3.0 and 3.3 s to return to normal latency, against a target of 2 s. It then ran alternately with `7f2f243`, whose nodes are those of `b67c143`:

| Build | Recovery, s |
|---|---|
| `7f2f243` | 1.0, 1.2, 1.4, 2.9, 1.4 |
| `662c2fe` | 1.2, 1.6, 3.7, 3.3, 1.1 |

Both builds have both outcomes, but a regression is not excluded. In the one timeline that was read, latency was normal after 1.2 s and then rose again for 1.4 s, as it
had briefly before the overload. A checkpoint on the two shared cores would fit that. Nothing was profiled. The changes between the builds that an overload
reaches are the order of resumed requests, the index of waiting ids and the map of late completions.

The baseline comparison also ran at `7d979cb`, two fixes earlier, and was worse there: 17,000, 9,000 and 29,000 failures at 900,000 operations/s, and one causal p99 of 25 ms at 300,000.
In five alternating runs at 900,000, `b67c143` had failures in two and `7d979cb` in four, with overlapping counts.
