# Rehearsal of the run on 1,000 machines

## Questions for separate machines

1. Do two shards of 7.5 GB with cold logins run for 20 minutes without a failure and with level memory, and is a replica rebuilt at 80% of its link? On one machine, five such nodes share one disk and one page cache. Five servers and three other machines answer this.
2. Which machine causes each failed request, at the full run's machine size and load per machine? Do generators of one core suffice? One machine has no tunnel and no stolen time. A tenth of the full run answers this.
3. With the polling fixed, does the hottest shard fail over within 1 s, and do servers of three cores carry it at twice its rate? The collapse needs the tunnel's cost per packet. The same tenth answers this.
4. Above 256 machines, the tunnel connects on demand, and a fault can take half a minute to reach all machines. Do the steps and the timers still work, with ten machines lost? 276 machines answer this.
5. Does a handover at 30% of stolen time, instead of 45%, move too many leaderships? Only these hosts steal that much. The tenth answers this.

[docs/scale.md](../../docs/scale.md) has the figures of the slice, and [the last section](#the-figures-of-runs-b-d-and-c) those of runs B to D. Each is one run on other hosts, of a build that was rebased before it was merged. Together they took 215 core-hours.

| Run | Question | Servers; generators | Build |
|---|---|---|---|
| Slice | 1 | 5; 2 | `6716eced` with the new scripts |
| A | 2 | 40 of 2 cores; 29 of 1 core and 29 of 2, with one process each | The same |
| B | 3 | 40 of 3 cores; 85 processes of one core on 60 machines | With the fixes of [lookups](../bugs/availability/lookups-delay-election.md) and [streams](../bugs/network/clients-stay-on-tcp.md) |
| C | 4 | 110 of 3 cores; 230 processes on 164 machines | With that of [cold leaders](../bugs/availability/new-leader-refuses-loads.md), on `c49e8931` |
| D | 5 | As B | With the lower limit on stolen time, on `6358b30b` |

## Method

Generators log each failure. The report repeatedly takes the largest episode of one shard or of one generator, and prints that machine's busy and stolen time and its longest pause.
A failed shard shows as all generators on one shard, and a starved generator as one generator on many shards. A request counts for the shard of its first key, so those that fail behind an earlier one of their session are scattered.

## Causes

| Run, phase | Failures | Cause | Now |
|---|---|---|---|
| On one machine, lag | 126 | The generator put idempotency keys on the throttled shard | Fixed |
| A, steady | 4,490 of 8.8 million | One leader lost a third of its time to its host, in bursts of 60%, and kept its shard. No generator was starved | See below |
| A, faults | 539,000 | The clients' lookups overloaded the hottest shard's followers. Clients also fell back to TCP, and the new leader had no spare CPU time | Fixed, and servers have a third core |
| A, twice | 371,000 | The tunnels of the hottest leaders, and of generators of one core at 3,400 operations/s | Generators get 2,200 to 2,300 per core at that rate |
| B, auction | 449 | A handover from a leader at 70% stolen time to a replica without a cache | Fixed |
| B, twice | 1,470 | One generator lost 66% of its time | |
| C, steady, lag and auction | 16,580 | Five generators lost 48 to 72% | Open |
| C, ten machines lost | 13,000 of 16,294 | A shard failed over to a replica that already led a second, busy one for a faulty peer. That peer was probably the successor, and the replica had no cache. It had no idle time for 5 s, with loads, 110 certificate handshakes and 35,000 packets/s, and shed a shard after 6 s | Open |
| C, zone lost; twice | 8,000; 38,000 | Busy shards kept returning to two leaders that lost 31 and 55% | See below |
| C, the same | 4,400; 68,000 | One of the five generators | Open |
| D, zone lost | 338 | Mostly `input_queue` at one new leader, in the 6 s after the cut | Open |
| D, twice | 2,763 | Mostly one leader of two shards that lost 45% | |

So the guess that [starved generators caused most failures](where-the-time-goes.md) was wrong for run A, and half right for run C.

### Stolen time

The limit for a handover was 45%, and the verdict ended at half of that. A node that leads nothing loses less time, so it soon counted as fit again. With two such nodes among five, each one's fault also ends the other's backoff (H3).
The limit is now 30%. Run D had the worst hosts, with 17% stolen on average, and no failure without a fault or twice the rate. It made 65 handovers in 120 s, against 18 in 90 s in run B, and none failed a request.
One run on other hosts does not prove the gain. The factor for a node's own work still raises the limit of the hottest shard's leader to about ten times the share of its peers.

### Starved generators

A generator's own tunnel delays its replies, which its clients cannot tell from an overloaded leader, so they refuse with `input_queue`. About 3% of the generators had such an episode in 5 minutes. They start at any time, so replacing machines before a run would miss most.
Surviving 72% takes about three times the cores, which 1,000 machines with 2,048 cores do not have. Moving sessions to another process would break the ledger of the audit, and hide what a game server on that host would see.
**Expect such failures in the full run.** A client could compare its delays to all nodes before it blames one; that was not tried.

## Other findings

- **Certificate handshakes.** The script ran `cluster create` on every machine to learn the id, which contacts every node. So does `cluster_id = "any"`. It now passes the id on, and 110 nodes are created in 2 s.
  Without faults, a node still has 0.8 handshakes per second among 40, and 2.6 among 110. A node's own client has no ticket, and closes idle connections. In a local trace its only requests were wounds (T7), which grow with the cluster because all players contest 16 drops.
  In a failover, every node that has a lock with that shard connects to it, so the burst will be 400 handshakes.
- **A keyed purchase** waits for four of five replicas in two shards. With independent delays, its median is the 82nd percentile of the round trips. The probes' 80th was 4.2 ms in run C and 9.7 in run D, against purchases of 8.4 and 11 over all phases.
  So 1.5 median round trips cannot be reached on this network.
- **The fast path** had 59 to 63% of the strong writes, and 70 to 75% of those without conflicts. It has about 72% and 88% on loopback.
- **Above 256 machines,** a partition took 1.7 s to apply and 3.3 s to heal. No step failed.
- **200 nodes on one machine** took 0.81 to 0.83 times the CPU time per operation of 0.3.3, in three alternating runs of 6 s at 6,000 operations/s, on 12 cores that they nearly filled.
  0.3.3 had taken 1.22 to 1.24 times that of 0.2.0, so the two are now about equal. 0.2.0 itself was not run again. At 15,000 operations/s both builds saturated the cores.

## The figures of runs B, D and C

Each column is one run, with 5,000 clients, TLS, default settings, keys and deadlines. Servers have 3 cores, and each generator process has one. The second run is of the latest build.

| | 102 machines | 102 machines | 276 machines | Target |
|---|---|---|---|---|
| Servers and shards | 40 | 40 | 110 | 400 |
| Accounts of 30 KB; sessions | 1 million; 200,000 | The same | 2.75 million; 550,000 | 10 million; 2 million |
| Operations/s; steady seconds | 98,000; 90 | 98,000; 120 | 254,000; 100 | 900,000; 300 |
| Failures in that time | 0 | 0 | **1,108** | 0 |
| Causal p50; p99, ms | 2.8; **46** | 4.5; 59 | 2.8; 41 | 1.5; 2 times the echo |
| Echo p50; p99, ms | 2.2; 19 | 4.5; 36 | 2.3; 22 | |
| Keyed purchase p50, all phases, ms | **7.3** | **11** | **8.4** | 1.5 round trips and a sync of about 0.5 ms |
| Leaders' machines that lose power | 2 | 2 | 10 | 10 |
| Failures then, other than `rolled_back` | 0 | 0 | **16,039** | Only in a failover |
| The same when a zone is cut off | 5 | 338 | **15,159** | Only in a failover |
| Longest outage of a shard for one generator, s | 0.83 | **1.05** | **3.9** | 1 |
| Players' failures beside a lag of 160,000 writes or more; beside the hot auction | 0; **449** | 0; 0 | **3,272; 12,200** | 0; 0 |
| Completed at twice the rate, for 30 s | 99.98% | 99.95% | **99.2%** | 99.9% |

On 276 machines, the failures of the steady phase, the lag and the auction were those of five generators whose hosts took 48 to 72% of their time. The others were mostly on such generators and leaders too,
or on one server that led three shards after a failover. With servers of 2 cores and an earlier build, the failover of the hottest shard failed requests for most of a minute.
