# Every run on separate machines, by commit

[docs/scale.md](../../docs/scale.md) has a later run, and [multi-machine.md](multi-machine.md) explains them.

Results on up to 1,000 virtual machines. Each figure is one run unless it says otherwise. Each names its commit;
all are older than the current code, and `662c2fe` is the latest.
[operations.md](../../docs/operations.md) derives a deployment's size from them.

| Target | Result | |
|---|---|---|
| Histories under faults on separate machines | No violation in 14.2 million requests | Met |
| Strong p50 at most 0.6 of that without witnesses | 0.62 to 0.78 | **Missed** |
| Resident memory within its limit, with 10 times as much data | At most 497 of 640 MiB through a bulk load, 30 minutes and an audit. An overload of large cold reads [can exceed it](../../docs/configuration.md) | **Partly** |
| Cold login p99 at most 5 ms, hot p99 within 1.5x | Loopback, 1,000 logins/s: 6.6 ms and 2.8x. Five machines, 200 logins/s: 10 to 23 ms, 0.8 to 0.9x | **Missed** |
| A replica of 7.5 GB restarts within 5 s | 0.4 to 2.2 s | Met |
| It is rebuilt under load at 100 MB/s | Loopback: 90 MB/s on a busy machine, 143 MB/s on an idle one. 65 MB/s over a link of 84 MB/s | **Missed**, except on idle loopback |
| No growth in 30 minutes | Memory, WAL and latency level off | Met |
| Throughput per core at 200 machines at least 80% of that at 25 | 92% to 111%, by rate | Met |
| 1,000 machines: 900,000 operations/s, then twice that | 888,000 completed, with 1.2% failures; then 1.3 million, with 26% failures | **Missed** |
| There, causal p50 within 1.2 round trips, strong within 1.3 and an fsync | 2.3 and 3.8 round trips; 2.4 and 5.2 on 200 machines | **Missed** |
| There, replication lag and the loss of 10 leaders and of a zone | Not measured; they passed on 200 machines | **Missed** |

## Hardware

The machines are Linux VMs (AMD EPYC where checked) with 4 GiB per core, whose speed differs by up to
a factor of 2. Their network is a user-space tunnel that runs on the same cores. It has an idle
round trip of 1.4 to 4 ms and carries 84 MB/s on one connection. On a loaded server it takes three
times the CPU of the node processes, so the latencies here mostly measure queues in the tunnel. The
host may cache a VM's disk. TLS is off, and fsync is on.

## Faults

Five servers of 6 cores run two nodes each (commit `662c2fe`), with 16 shards and `checkpoint_wal_bytes = "256MiB"`.
One more machine offers 300,000 operations/s of `peak.toml` for 85 s (run 1: 75 s, with 1.5 million sessions), and records one shard's history. Another
records C++, Python and gateway sessions in full. A power loss drops unsynced buffered writes and the runtime
directory; after a total one, disk limits end and the nodes start within 2 s. Each run passed `tandemkv-check` and the audits,
and ended with equal state hashes. At most 18 writes of a run were undecided, and none of the C++ client.

| Run | Faults under load | Recorded requests | Main job: completed/s | Its reported lost causal writes | Longest outage |
|---|---|---|---|---|---|
| 1 | A power loss of all servers, 3 of one (one with a wipe), 4 partitions, 2 pauses (one of a majority) | 4,280,300 | 237,000 | 98,148 | 8.1 s |
| 2 | A power loss of all after 21 s with two servers' disks at 30 MiB/s | 5,010,987 | 244,000 | 882 | **19.7 s** |
| 3 | The same with other seeds and two other servers | 4,957,636 | 244,000 | 452 | **19.7 s** |

In the measured version, a shard needed four of its five replicas to commit after a power loss of all servers, and waited for a snapshot if two were
behind the retained log. Replicas now [catch up from the WAL](performance-0.2.md), which has not been measured on separate machines. In runs 2 and 3, four and six of the 16 shards
were unavailable for more than 14 s. The slowest shard's outage divides as follows, in seconds.
The end of its transfer is inferred from `installed_snapshots_total`, to about 1 s.

| Run | Start-up and election | Wait for the transfer to start | Snapshot transfer | Afterwards | Mean outage of all shards |
|---|---|---|---|---|---|
| 2 | 3.1 | 0.1 | 14 | 2 | 9.7 |
| 3 | 3.6 | 0.1 | 12 | 4 | 10.9 |

No event loop stalled in these two runs: each running node answered every metrics request, about five per second, within 0.2 s.
That sampling and a 99 Hz profile of the event loops ran during these measurements.

## The fast path

`tests/faults/uncontended.toml`, with and without `--no-witnesses`, three alternating runs each:

| Servers, rate, commit | Idle round trip, ms | Strong p50, ms | Without witnesses | Ratio |
|---|---|---|---|---|
| 15, 1,000/s, `f99ffaf` | 1.8 to 2.3 | 3.65, 3.42, 3.07 | 4.67, 4.61, 4.67 | 0.78, 0.74, 0.66 |
| 5, 100/s, `f799bae` | 1.4 to 1.7 | 2.98, 2.85, 2.75 | 4.35, 4.10, 4.42 | 0.68, 0.70, 0.62 |

The fast path saves 1.0 to 1.7 ms. Both paths pay for an fsync and for the slowest member of a quorum.

## Data beyond memory

The machines have 4 cores. Each node has `memory_bytes = "640MiB"`, otherwise default settings, and a
cgroup of 768 MiB that includes the page cache. It holds the 280,000 accounts of `cold_logins.toml`,
which are 8.5 GB in 16 shards. That and the 13.6 GB below are the largest data sets of any test, far
from a deployment's 3 TB.

| Bulk load | Commit | Time | Highest resident MiB | Restart after SIGKILL at its end |
|---|---|---|---|---|
| 1 replica, loopback, 2 machines | `6949e4a` | 60, 64 s | 454, 438 | 0.7, 0.6 s |
| 5 replicas | `6949e4a` | 78 s | 455 to 513 | |
| 5 replicas | `bd6e8e2` | 91 s | 443 to 524 | 0.1 to 0.4 s; at most 266 MiB until healthy |
| 5 replicas, 13.6 GB, the default of 4 GiB, killed during the load | `1ae1b51` | 84 s | 2,540 before and 3,516 after the restart | 3.4 to 4.9 s |

With 640 MiB, a bulk load outruns the retained log, so some shards have only a bare majority of current
replicas during it. The cluster was healthy 52 s after the load (71 s with the restart). With 4 GiB no
follower needed a snapshot before the kill, but the compaction after the load filled the disks of 24 GiB.

Each of these runs lasts 30 minutes with 50,000 active players. The logins start after a quarter of it. With
one replica, the generator is on the node's machine. Every audit passed.

| Replicas, commit | Operations/s, logins/s | Login p50 and p99 | Causal p99 without and with logins | Highest resident MiB | Failures |
|---|---|---|---|---|---|
| 5, `bd6e8e2` | 5,000, 200 | 2.7 and 10 ms | 8.4 and 7.3 ms | 443 | 0 |
| 5, `6949e4a`, other machines | 5,000, 200 | 4.3 and 23 ms | 18 and 15 ms | 499 | 0 |
| 1, `6949e4a` | 5,000, 200 | 0.9 and 4.7 ms | 3.1 and 2.6 ms | 445 | 0 |
| 1, `662c2fe` | 30,000, 1,000 | 0.9 and 6.6 ms | 1.3 and 3.7 ms | 432; 497 in the audit | 0 |

The WAL files stayed below 1 GiB. Memory rose until the cache was full, within 15 minutes, and by at most
50 MiB afterwards. No run shows an upward trend in latency after the logins start. In the last run, they
raise the cache misses from under 100 to between 2,000 and 2,900 per second, and the causal p50 from 70 to 233 µs.

One shard of 7.5 GB on five machines, under 5,000 operations/s, with no failed request:

| Event | Commit | Result |
|---|---|---|
| SIGKILL of a follower with 193 MiB of WAL files; empty page cache | `bd6e8e2` | It listened again after 0.50, 0.44 and 0.49 s |
| An empty replica on another machine | `f58998d` with the change of `42e5bdc` | Current after 121 s, with equal state hashes. Causal p99 6.1 ms |
| An empty replica on the leader's machine | The same | Current after 96 s. Causal p99 9.5 ms |

With three nodes on one 32-core VM and the default `memory_bytes`, the same rebuild took 52 s at `9a465c6` (76 s with 640 MiB).
At `662c2fe` it took 83 s, while low-priority work used every core and the bulk load's compaction had not ended. There, a follower
with 1.1 GiB of WAL files restarted in 2.0, 2.2 and 2.2 s. No request failed, and the state hashes were equal.

## Many processes on one machine

400 shards on 250 node processes of one 32-core VM (`662c2fe`, `poll_duration = "0us"`) ran `peak.toml` with 100,000 sessions at 20,000
operations/s for 10 s with no failure, and passed the audit. With 250 WALs on one disk, the causal p50 was 1.1 ms and the strong p50 18 ms.

## 25, 200 and 1,000 machines

Two fifths of the machines are servers with 2 cores and 2 node processes, in 5 zones. The others have
1 core and run one client each. There are one shard of 5 replicas and 5,000 sessions per server, with
`batch_window = "20ms"` and `poll_duration = "0us"`. `peak.toml` runs for 10 to 15 s. It loads only online
players, of about 0.9 KB each in memory.

| Machines, commit, idle round trip | Offered/s | Completed/s | Failed | Causal p50 | Causal p99 | Purchase p50 | Per server core-second |
|---|---|---|---|---|---|---|---|
| 25, `6949e4a`, 2.06 ms | 3,000 | 3,000 | 0 | 2.2 ms (1.1) | 6.6 ms | 3.8 ms (1.8) | 2,390 |
| | 22,500 | 22,500 | 0 | 2.1 ms (1.0) | 9.2 ms | 4.4 ms (2.1) | 9,250 |
| | 22,500 | 22,500 | 0 | 2.3 ms (1.1) | 11 ms | 4.8 ms (2.3) | 9,190 |
| | 45,000 | 45,000 | 0 | 4.7 ms (2.3) | 38 ms | 9.3 ms (4.5) | 15,300 |
| | 90,000 | 90,000 | 0 | 13 ms (6.2) | 60 ms | 23 ms (11) | 26,300 |
| | 180,000 | 180,000 | 0 | 28 ms (13) | 145 ms | 45 ms (22) | 43,400 |
| 200, `6949e4a`, 1.60 ms | 24,000 | 24,000 | 0 | 2.4 ms (1.5) | 19 ms | 4.4 ms (2.7) | 2,210 |
| | 180,000 | 180,000 | 0 | 3.8 ms (2.4) | 66 ms | 8.3 ms (5.2) | 9,350 |
| | 180,000 | 180,000 | 0 | 4.0 ms (2.5) | 65 ms | 8.6 ms (5.4) | 9,300 |
| | 360,000 | 360,000 | 0 | 24 ms (15) | 108 ms | 36 ms (23) | 16,900 |
| | 720,000 | 720,000 | 0.02% | 75 ms (47) | 369 ms | 94 ms (59) | 28,200 |
| | 1,438,000 | 1,226,000 | 11% | 1.2 s | Timeout | 1.2 s | 42,900 |
| 1,000, `f799bae`, 4.10 ms | 120,000 | 120,000 | 0 | 2.2 ms (0.5) | 13 ms | 4.5 ms (1.1) | 2,400 |
| | 900,000 | 888,000 | 1.2% | 9.2 ms (2.3) | Timeout | 16 ms (3.8) | 10,200 |
| | 1,795,000 | 1,300,000 | 26% | 557 ms | Timeout | 565 ms | 2,900 |

Round trips are in parentheses. At 25 and 200 machines, the idle round trip is the median of eight
generators that measured one at a time, and got 1.1 to 3.2 ms. At 1,000 all measured at once, which
overstates it, so those ratios are too low. CPU is that of the node processes. Higher rates cost less per
operation because requests share packets. The generators queue too: at 180,000 operations/s on 200
machines, the p99 of their own delay was 27 ms. Every audit passed.

**Overload.** No run in the table had an election or a lost causal write at 25 or 200 machines. At the
highest rate on 200, nine tenths of the failures were `overloaded` answers. The build of the 1,000-machine run lacks the
rule that keeps overloaded leaders in office (`0834c98`), which is tested only up to 200 machines. In that run, the busiest shard took
11,000 unbatched requests/s, five times the mean. Its leaders and others lost their terms, and with them
26,395 causal writes, or 71,202 at twice the rate; the sessions were told. One shard's history passed at
900,000 operations/s, and `status` took 0.8 s for 800 nodes.

The following ran beside 180,000 operations/s on 200 machines (`6949e4a`), and beside 22,500 on 25
(`f58998d` with the change of `42e5bdc`). Six more machines generated the auction and the backlog, and
submitted every 2 ms. Every audit passed.

| Event | 25 machines | 200 machines |
|---|---|---|
| Hot auction: 100,000 bids/s | All answered; bid p50 25 ms, p99 68 ms | **1.1% refused** as `overloaded`; bid p50 117 ms |
| Causal p99 of the other traffic, before and during it | 9.7 and 18 ms | 53 and 52 ms |
| One shard throttled to a backlog of about 165,000 | 4,087 dependent requests timed out | 4,191 dependent requests timed out |
| Causal p99 of independent sessions, before and during it | 12 and 11 ms, no failure | 49 and 48 ms, no failure |
| Power loss of leaders' machines for 10 s, later a zone partitioned for 12 s | 2 machines. The rate held; longest outage 0.54 s | 10 machines. The rate held; longest outage 0.72 s |
| Its only failures, the `rolled_back` answers | 80 | 317 |
| Its history of 2 shards | No violation in 378,698 requests; 4 writes undecided | No violation in 758,719 requests; 463 writes undecided |

On 1,000 machines (`f799bae`), all of the auction's bids were answered, with a p99 of 184 ms.

## The peak on 25 servers

These builds predate 0.3.0, and TLS is off. Default settings on 25 servers of 2 cores with one node each, in 5 zones, and 400 shards of 5 replicas. Five generators of 8 cores
run three clients each, and offer `peak.toml`'s 900,000 operations/s for 5 minutes. An [echo probe](../../docs/benchmark.md) on each generator
measures the network meanwhile; its ranges are over the generators.

| Build | Failed, of 270 million | Causal p50; p99, ms | Echo p50; p99, ms | Strong p50; p99, ms | Operations per server core-second |
|---|---|---|---|---|---|
| `63f3831`, one run | 0 | 12; 66 | 5.8 to 13; 23 to 56 | 20; 115 | 63,000 |
| The earlier `1cd776f`, worst of three | 348,379; none in the other two | 13; 85 | 7.6 to 9.1; 29 to 54 | 25; 156 | 61,800 |

The target is no failure in three runs, with a causal p50 within 1.5 times the probe's and a p99 within 2 times. It is **missed**: against the median probe, the first row has 1.5 and 2.3 times.
In the second row, one shard completed nothing for some client for 10 s, for an unknown cause. The generators need spare CPU time: with two clients each, up to 0.15% were refused.

At 450,000 operations/s, one run had a node's crash and restart and, 13 s later, the loss of a zone for 20 s. Its only failures were 106 `rolled_back`, and its longest
outage was 0.9 s. Each node led 16 shards after the zone's return.

## The peak on 25 servers, with the batching rule

The shape is [above](#the-peak-on-25-servers), and the short runs that chose the rule are in [batching-rule](../network/batching-rule.md).
These are all runs of 5 minutes. Every audit passed.

| Build | Clients per generator | Refused | Causal p50; p99, ms | Note |
|---|---|---|---|---|
| An early one with the rule | 2 | 61,231 | 6.2; 29 | All in one episode of 20 s. Echo: 3.9 to 4.7; 19 to 21 ms |
| `4cdd78d` | 2 | 398,407 | 7.4; 172 | Two generators lost 16 to 25% of their CPU time to their hosts, and were then replaced |
| `fd7bc81` | 3 | 19; 0; 4 | 7.4 to 8.2; 29 to 34 | |

The build, the client count and two machines changed together, so the last row does not tell which of them removed the refusals.
Its remaining ones come from the client's own gauge (`input_queue`). Their requests had most of their 2 s left, and single
intervals had a p99 of 160 to 210 ms. The gauge must act within 100 ms to hold the p99 under a real overload, and so probably cannot tell
one from a stall of that length. It was left as it is.

The restart and the loss of a zone ran twice at 450,000 operations/s. In the first run the script failed to restart the node: 467 `rolled_back`, a
longest outage of 727 ms, and at most 28 leaders on each of 19 nodes. The second is above.

## Rehearsals of the full run on 25 machines

`scale_run.py` at `4b0a957`: 10 servers of 2 cores, 13 generators of 1 core and 2 observers, with 250,000 accounts. The hottest shard took 11,500 operations/s,
as at full size, and its machine led no other. Both runs passed the audit, and had no election without a fault.

| Clients | Failed in the steady minute, of 1.9 million | Players' causal p50; p99, ms | Echo p50; p99, ms | Failed in all six phases |
|---|---|---|---|---|
| 4,800 | 122,696 | 20; 2,032 | 3.0 to 7.2; 141 to 266 | 1.39 million |
| 598 | 271, all in its first 4 s | 4.6; 86 | 2.4 to 7.3; 25 to 109 | 1,310, of which 418 `rolled_back` |

With 4,800 clients the hot machine had no idle time: the tunnel took 89% of a core, the host 54% and the node 41%. The generators had none either, so the run does not show
which limit came first. With 598, that machine received 17,400 packets/s and the others about 8,600, over three per request. The 271 failures were timeouts of a few
sessions, mostly fighters, and the requests queued behind them. Their cause was not found. The second run's history of one shard had no violation in 957,214 requests.

A wrong guess: `/proc/net/snmp` showed ten segments per request, which looked like chatter of idle clients. It also counts the tunnel's own TCP connections.

## The peak on 25 servers, with the new overload rule

At `1cd776f`, on hosts whose echo p50 was 7 to 9 ms instead of 5 to 7, three runs had 348,379, 0 and 0 failures. The refusals after short stalls are gone.
In the first run a shard was out of a client's reach for 10 s, while the echo probes never waited over 0.4 s. A TCP connection in retransmission backoff would fit, but no counter
was kept, so a regression is not excluded. The second run's latencies were lost to a truncated output.

| Three runs at `1cd776f` | Failed, of 270 million | Causal p50; p99, ms | Echo p50; p99, ms | Strong p50; p99, ms | Operations per server core-second |
|---|---|---|---|---|---|
| 1 | 348,379, nearly all `overloaded` | 13; 85 | 7.6 to 9.1; 29 to 54 | 25; 156 | 61,800 |
| 2 | 0 | Not kept | 7.4 to 8.3; 28 to 42 | Not kept | Not kept |
| 3 | 0 | 12; 48 | 6.4 to 8.3; 26 to 34 | 24; 126 | 61,300 |

At 450,000 operations/s, one run had a node's restart and, 13 s later, the loss of a zone for 30 s. Its only failures were 96 `rolled_back`, and its longest
outage was 0.6 s. Each node led 20 shards without the zone, and 16 after its return.

At `63f3831`, one run had no failure, a causal p50 of 11.8 ms and a p99 of 66 ms. The five probes had 5.8, 7.7, 7.9, 8.1 and 13.1 ms, and 23, 32, 28, 28 and 56 ms.
At its end one node, whose host took 45% of its time, had handed over all of its shards. Machine time was left for no second run.
