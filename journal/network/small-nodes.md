# The CPU time of small and dense nodes

## Problem

With 2,000 clients, each request has a packet of its own. The aim was half of 0.2.0's CPU time per operation. The small shape had 0.78 of it, and the dense shape 1.0.

Shares of five nodes' samples on an 8-core VM, before the changes below. The dense shape ran at 60,000 operations/s.

| | `send` | `recv` | epoll and its sleeps | The loops' user code | WAL threads |
|---|---|---|---|---|---|
| Small, 168 µs | 21% | 6% | 18% | 22% | 25% |
| Dense, 63 µs | 35% | 8% | 8% | 24% | 15% |

Half of a small node's sends are plain replies, a quarter go to peers, and 8% each are witnesses' replies and commit notices. A dense node sends 7% to peers.

## The floor

A client sends about 1.35 packets per operation. `bench/scripts/echo_control.py` sends that many to five echo servers with 2,000 connections each. Three runs on a 32-vCPU VM, in µs per operation:

| | Echo | Our WAL threads | Sum | Half of 0.2.0 | Reached |
|---|---|---|---|---|---|
| Small (`--rate 15200`) | 37 to 42 | 22 to 23 | 59 to 64 | 76 to 80 | 99 to 106 |
| Dense (`--rate 122000`) | 24 to 25 | 6.4 | 30 to 32 | 23 to 24 | 48 |

So the dense target is below what the sockets alone cost. The small one would leave about 16 µs for replication, notices and all user code.

## Options

Whole runs differ by more than most of these effects. So an uncommitted build read its options from shared memory, and one run on an 8-core VM changed them every second.
A figure is the median ratio of all threads' CPU time, with the option to without it, over 10 to 15 rounds. Two figures are of two runs. Runs with pinned loops had three nodes.

| Option | Small | Dense |
|---|---|---|
| **A timerfd that stays set, for a deadline that outlasts one sleep (chosen)** | 0.82 | 0.94 |
| A timerfd for every deadline | 0.94; 0.85 | 0.98; 0.94 |
| **The WAL's thread on its loop's core (chosen below 60 to 70% of that core)** | 0.90; 0.85 | 0.97; 0.98, at about 78% |
| Both chosen options | 0.75 | |
| The WAL's thread may use its loop's core and the background cores | 1.00 | 0.96 |
| No pinning | 0.99 | 0.97 |
| A WAL thread with a slice of 3 ms; also with `SCHED_BATCH` | 1.01; 0.98 | |
| A timer slack of 200 µs | 1.03 | |
| Iterations at least 50 µs apart; 120 µs | | 1.05; 1.00 |
| A long fixed interval between WAL writes | 1.00, with five times the strong p50 | 0.99, with twice |
| `TCP_QUICKACK` off before each read of a link | 1.00 | 1.00 |
| No prefetches for a single request | 0.97; 1.04 | |
| Prefetching a connection's state | 1.02 | 1.00 |

The explanations of the two gains, fewer reprogrammed hardware timers and fewer interrupts between cores, were not traced. Both are costly in a virtual machine, so a physical one may gain less.

**One connection per pair of nodes** lets data carry the links' ACKs. It was built in e3dbc0c and removed in d6dae24. With both builds running at once, the loops took 0.996 and 0.977 of their time
in the small shape, and 0.95 in one run of the dense shape at 20,000/s. That does not pay for a second handshake beside that of 0.2.0, nor for new ways in which a link can fail.
Once packets were known to limit real machines, [a simpler form](request-path.md#packets-between-nodes) was built.

## The gateway's gap

[Its timing](../clients/gateway-write-rule.md#speed) suspected that five pinned loops leave too few of eight cores to the WAL threads. Rates against neither change, as medians of 9 to 11 rounds with their quartiles:

| | The timerfd | And the shared core |
|---|---|---|
| `HSET`, 50 connections | 1.08 (0.90 to 1.17) | 1.20 (1.16 to 1.34) |
| `HSET`, 1 connection | 0.97 (0.93 to 1.02) | 1.10 (0.98 to 1.19) |
| `CAUSAL HGET` of one key, 1 connection | 1.02 (1.00 to 1.26) | 1.03 (0.97 to 1.13) |

That supports the suspicion. The gap to 0.1.0 was about 0.9; that comparison was not repeated.

## Against 0.2.0

Two series of three alternating runs of 15 s, on two 32-vCPU VMs. The floor above is of the first, and [performance-0.3](../measurement/performance-0.3.md#higher-rates-and-other-shapes) has a later one.
Between them, the check that moves the WAL's thread off a busy core went from once a second to ten times. It costs 0.5% of a small node, and its gain was not established.

| Series | Shape | CPU, µs: 0.2.0 | Now | Causal p99, ms: 0.2.0 | Now |
|---|---|---|---|---|---|
| First | Small | 153; 153; 160 | 106; 103; 99 | 0.49; 0.51; 0.55 | 0.47; 0.40; 0.40 |
| | Dense | 48.9; 47.0; 46.4 | 48.1; 48.1; 48.2 | 1.2; 1.9; 1.2 | 1.3; 5.3; 2.9 |
| Second | Small | 156; 174; 185 | 112; 114; 122 | 0.58; 0.91; 0.83 | 0.76; 0.61; 1.4 |
| | Dense | 47.7; 51.1; 52.9 | 51.6; 52.7; 53.0 | 1.2; 9.1; 6.5 | 14; 24; 6.1 |

The dense shape has a shorter causal p50, since 0.2.0 paused between iterations. Its p99 is worse in five of six pairs. Most of the worst intervals of both versions are in the first 2 s,
soon after 10,000 connections have opened. The cause was in the script; see [below](#the-dense-shapes-p99).

At [fixed iterations](lean-leader.md#method), which have no sleeps, the loops took 0.86, 0.85 and 0.87 of 0.2.0's time. An earlier build had 0.79 to 0.83 on another host.

## The dense shape's p99

The worst intervals of both versions were 0.3 to 0.7 s into the window. The guesses were page faults, the scrape of the metrics, TCP's quick ACKs and the WAL thread's core.
A trace of the loops' long iterations was useless, since its host stole a quarter of the CPU time. Counters that do not depend on timing found it, with three nodes in a network namespace:
data packets rose by a quarter for a second, at a varying time after the start of the load, and `leadership_transfers_total` rose too.

`reference_run.py` restarts its cluster to add the metrics addresses. The nodes that start first win most elections: 7, 19 and 14 of 40 shards. They keep them for `leader_return_delay`, which is 5 s.
A dense loop is 80% busy with an even share, so one with 40% more is saturated. The transfers then make 2,000 clients look up their leaders. How uneven a start was decided each pair.

The script now waits for those transfers. Three alternating runs of 10 s; CPU is in µs per operation, and p99s are in ms.

| Shape | Version | CPU | Causal p99 | Strong p99 |
|---|---|---|---|---|
| Dense, one pair without the wait, on another host | 0.2.0 | 49.1 | 14 | 23 |
| | `4be3bf6` | 49.9 | 5.0 | 14 |
| Dense | 0.2.0 | 48.5; 51.7; 51.3 | 0.97; 1.18; 1.95 | 5.0; 5.6; 7.7 |
| | `45d3d59` | 54.4; 51.8; 51.3 | 0.90; 1.00; 0.90 | 3.4; 3.5; 3.5 |
| Small | 0.2.0 | 170; 172; 155 | 0.59; 0.62; 0.44 | 2.5; 2.7; 2.4 |
| | `45d3d59` | 115; 116; 108 | 0.51; 0.61; 0.70 | 1.7; 1.6; 1.5 |

The first dense run includes 3.0 µs of pre-faulting the heap on a new VM. A real cluster that restarts as a whole under such a load still has those 5 s.

## Wrong guesses

- **The profile shows what a timeout costs.** Under 1% of the samples were in the timer's functions. Presumably they run with interrupts off, so that their time appears under the context switch.
- **The scheduler finds the best core for the WAL's thread if it may.** Only forcing it gained anything in the small shape.
- **The links' ACKs cost 4 to 6%.** In the small shape, removing them gained at most 2%.
