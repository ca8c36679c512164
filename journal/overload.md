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

`uplink_overload` later proved intermittent, and is probably worse than in the release. On the same seven 8-core VMs it failed 6 of 28 runs at
`b04776d`, and 1 of 28 at `701bbb9`. The test is unchanged, and the fault is open.

- Three runs had 10 to 14 elections, and lost 1,500 to 5,100 causal writes, which their sessions were told. In the two that were read, node 1's
  links began to close 10 s after the limit began. The suspect is `TCP_USER_TIMEOUT` on a queue that stays full.
- In two runs a healthy node handed over its leaderships because "clients cannot reach it" (H4). The suspect is a pause of the one process that holds all clients.
- The sixth had two elections and was not read.

The cost: an election had moved the load off the slow node. With 2.5% of a core, 34,213 requests now
failed instead of 215, and as timeouts, since clients with few requests each do not detect the queue.
A failure during congestion is detected up to 2.7 s later. Handing over leaderships was not tried.

## Slow recovery

At `662c2fe`, the `overload` section of `measure_all.py` took 1.1 to 3.7 s to return to normal latency, and over 2 s in five runs of eight.
`7f2f243` did so in one run of five, so a regression was suspected. I guessed at a checkpoint on the two shared cores, and at the copy of all
completions in `encode_state`. Both guesses were wrong: no checkpoint thread appears in a profile of those cores.

The profile, cut into half seconds, showed two things.

1. **The second rise in latency is the `heap-reserve` thread.** All five nodes grow at one rate, so they touch their next regions together. That took
   25 to 62% of the two cores for up to 1.5 s, in the kernel's page clearing. The hypervisor makes each first touch slow ([memory-latency.md](memory-latency.md)).
2. **The first 1.2 to 2 s are a standing queue.** Clients held each node's queue at 250 ms. A session sends 6 to 10 requests per second in the overload and waits
   for each, so its own queue in the client grew to the timeout. That backlog was served after the overload.

Each group of lines ran alternately. The section measures the capacity anew in every run, so a build with a higher capacity also gets a higher load.

| Design | Recovery, s | Completed, of capacity | Capacity, thousands/s |
|---|---|---|---|
| `encode_state` without the copy | 1.4, 2.1, 1.7 | 104 to 155% | 198 to 252 |
| The reserve thread at nice 10 | 4.1, 2.8, 1.8 | 121 to 142% | 236 to 341 |
| At nice 19 | 3.0, 4.4, 8.6 | 102 to 151% | 262 to 304 |
| No reserve | 1.6, 2.5, 1.3 | 122 to 141% | 232 to 323 |
| | | | |
| Drain the queue to 50 ms once refusals have begun (`5c5a282`) | 0.6, 1.0, 1.4, 1.3 | 120, **85**, 130, 159% | 194 to 202 |
| The same, with the reserve thread at nice 10 | 3.4, 0.9, 1.3, 1.0 | 127, **89**, 125, 118% | 197 to 269 |
| | | | |
| Without draining | 2.2, 1.9, 1.9, 2.3, 1.6 | 116 to 148% | 191 to 259 |
| With draining | **2.5**, 0.5, 1.7, 0.8, 1.2 | 121 to 175% | 185 to 255 |

A lower priority only postpones the page faults into the recovery. These one-line variants were not committed. Draining stays. It refuses nothing before the
queue first reaches the old limit, so a short stall costs what it did. The two runs below 90% were not explained, and did not recur.

The cost is more refusals once a real overload has begun. In 30 s at 900,000 operations/s, where the disk's sync p99 was 0.26 to 1.2 s, failures were
852,000, 699,000 and 822,000 without draining, and 579,000, 837,000 and 1,505,000 with it.

A review found that the first version kept an old overload's peak delay, and could refuse a burst an hour later (fixed in `1f57e09`).

The baseline comparison also ran at `7d979cb`, two fixes earlier, and was worse there: 17,000, 9,000 and 29,000 failures at 900,000 operations/s, and one causal p99 of 25 ms at 300,000.
In five alternating runs at 900,000, `b67c143` had failures in two and `7d979cb` in four, with overlapping counts.

It also ran at `1f57e09`, one small fix before the published run, on a host whose vCPUs waited up to 75 s per run. At 900,000 operations/s, failures were 221,000, 28,000 and 708,000,
against the baseline's 1,270,000, 380,000 and 966,000. At 700,000 on 16 shards they were 437,000, 0 and 304,000, against 1.6 to 2.3 million.
At `662c2fe` those counts had been 24,000 at most, on a faster host. The two commits were not run alternately there, so the cost of draining at the edge of capacity may be a part of that.
