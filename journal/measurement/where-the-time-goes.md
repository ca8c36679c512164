# Where the time goes

`bench/scripts/scale_run.py --workload scale_limits` offers the deployment's workload, with keys and deadlines, at a quarter, half and all of its rate. `scale_report.py` prints the tables from each machine's counters.
The machines are [VMs whose network is a tunnel](../../docs/scale.md#hardware) with one thread on the same cores. Each table is of one run.

## Questions for separate machines

One machine cannot offer the full load of 900,000 operations/s from 5,000 clients to 400 shards, and has no network.

1. At that load, do the machines compute, send, write or wait, and which are last?
2. To size that run: does a machine of 8 cores carry four times the packets of one with 2? **No:** its tunnel takes 85% of a core at 40,000 sent packets/s, and half of the machine stays idle.

## Before the speed work: `b1efcafe`

400 shards, 2 million sessions, 5,000 clients and 2.4 million accounts (72 GB, not the deployment's 3 TB), on 100 servers of 5 cores with two nodes each, and 64 generators of 4 cores. TLS is off.
**The run was cut off as the full rate began,** by a timeout that I had sized from a rehearsal whose load took 29 s. So it has no latencies of requests and no audit. Start such runs in the background, without a timeout.

| Step | Limit | Seconds until 50%; 90%; all machines ended it | Why the last were last |
|---|---|---|---|
| Create the cluster | Under 1 s | 2.1; 2.2; 2.8 | They poll every 2 s |
| Load the accounts | 43 s: 3.6 GB per server at the 84 MB/s of one connection | 155; 158; 169 | Waiting for others. The one server that I inspected was nearly idle after 70 s. Every loader writes to every shard, and three servers lost 43 to 48% of their time to their hosts |

| Mean of the machines, % of their cores | Own code | Own system calls | Tunnel and kernel | Stolen | Idle with disk I/O | Idle | Sent packets/s; per operation | Highest stolen share of the three busiest |
|---|---|---|---|---|---|---|---|---|
| Servers, load, up to the 90% | 2 | 3 | 14 | 7 | 2 | 72 | 7,700 | 48 |
| Servers, 225,000 operations/s | 4 | 8 | 34 | 8 | 7 | 40 | 44,000; **20** | 55 |
| Servers, 450,000 | 6 | 9 | 39 | 7 | 6 | 33 | 44,700; 10 | 50 |
| Generators, 225,000 | 5 | 5 | 22 | 10 | 0 | 58 | 14,500; 4.1 | 52 |
| Generators, 450,000 | 14 | 12 | 33 | 10 | 0 | 31 | 38,900; 5.5 | 33 |

The limit is about 1.3 packets per operation from the servers: one reply, and four witnesses' replies to 5% of the requests, plus batches between nodes. The median echo probe took 9.9 ms at 225,000 operations/s, against 2 ms when idle.

The same build with a sixteenth of the shards, sessions and rate, but all 5,000 clients and the hottest shard's full rate, on 5 servers of 8 cores:

| Operations/s | Causal p50; p99, ms | Strong | The limit: an echo probe | Servers' packets per operation | Failed |
|---|---|---|---|---|---|
| 16,000 | 3.6; 14 | 10; 26 | 3.4; 10 | 6.8 | 0 |
| 32,000 | 6.0; timeouts | 17; timeouts | 3.8; 8.6 | 5.2 | 126,110, while one generator lost half of its time to its host. Its echo probe timed out too |
| 65,000 | 6.5; 26 | 21; 75 | 5.8; 19 | 3.1 | 578, in the 12 s after that |

### What follows

- **The machines send; they hardly compute.** Our own code takes a tenth of the servers' busy time. So fewer packets come before fewer instructions.
- **Packets between nodes grow with the cluster:** 20 per operation on 200 nodes, which already fills the tunnel, as the equal count at twice the rate shows. The suspect is the round of heartbeats to about 26 peers that each key and deadline starts.
- **A strong write takes three round trips,** for the same reason.
- The tail is set by machines that lose time to their hosts. 69 times a node gave up its leaderships for that reason.

### The next questions

3. Does the datagram path win on separate machines too, with TLS and an MTU of 1,500? Loopback overstates the cost of TCP's acknowledgements. Nine machines answer this.
4. Did keys and deadlines cause the 20 packets per operation, and what limits the full load without their rounds? Only the full size shows that.

## TCP against datagrams: `540f3209`

The sixteenth of the cluster on 5 servers and 3 generators of 6 cores, with TLS, an MTU of 1,500 and stored accounts of 5 KB. Runs alternated, with 20 s at 65,000 operations/s after 16 s at half of that. Every audit passed.

| | Causal p50; p99, ms | Strong p50 | Echo p50; p99 | Failed, of 1.3 million | A generator's sent packets/s |
|---|---|---|---|---|---|
| Datagrams | 6.1; 164 | 14 | 4.9; 54 | 0 | 42,000 |
| | 5.5; 236 | 11 | 4.4; 19 | 0 | 41,000 |
| | 6.8; 1,344 | 15 | 4.5; 32 | 19,604 | 42,000 |
| TCP | 11; timeouts | 19 | 6.7; 27 | 341,609 | 62,000 |
| | 12; timeouts | 20 | 6.9; 51 | 356,176 | 62,000 |
| | 12; timeouts | 21 | 6.8; 178 | 335,876 | 64,000 |

**Datagrams win all three pairs.** One generator was 83 to 90% busy in every TCP run, so the clients' side may be what failed. TLS handshakes that were still queued when the window began are not excluded. In each datagram run, a machine lost about 30% of its time to its host.

## After keys, deadlines and datagrams: `a514bb50`

The machines, shards, sessions and clients of the first table, but with TLS and datagrams. The stored accounts have 5 KB, to shorten the load; saves keep their size. The hosts stole twice as much time as in the first run. The audit passed.

| Step | Limit | Seconds until 50%; 90%; all machines ended it | Why the last were last |
|---|---|---|---|
| Create the cluster | Under 1 s | 7.2; 7.3; 8.4 | All took that long; handshakes are the suspect |
| Load the accounts, from the start | About 7 s after the creation, at 84 MB/s | 17; 18; 21 | Slower machines: two of the last three lost 58 and 64% to their hosts |
| Audit, from the run's end | | 14; 15; 18 | Slower machines: two of the last three lost 38 and 49% during the run |

| Mean of the machines, % of their cores | Own code | Own system calls | Tunnel and kernel | Stolen | Idle with disk I/O | Idle | Sent packets/s; per operation | Busy: 50%; 90%; highest |
|---|---|---|---|---|---|---|---|---|
| Servers, load, up to the 90% | 5 | 9 | 24 | 19 | 6 | 36 | 14,200 | 56; 81; 87 |
| Servers, 225,000 operations/s | 6 | 7 | 23 | 19 | 9 | 35 | 17,300; **7.7** | 54; 72; 80 |
| Servers, 450,000 | 9 | 8 | 26 | 19 | 9 | 29 | 23,300; 5.2 | 62; 73; 83 |
| Servers, 900,000 | 13 | 9 | 30 | 14 | 7 | 27 | 33,000; 3.7 | 63; 76; 85 |
| Generators, 900,000 | 15 | 8 | 31 | 12 | 0 | 33 | 32,100; 2.3 | 64; 83; 88 |

| Operations/s | Causal p50; p99, ms | Strong | The limit: the median echo probe | Failed |
|---|---|---|---|---|
| 225,000 | 5.6; 191 | 18; 467 | 4.4; 83 | 0.14% |
| 450,000 | 9.0; timeouts | 22; timeouts | 7.8; 101 | 1.4% |
| 900,000 | 18; timeouts | 38; timeouts | 14; 162 | **4.8%** |

- **The typical causal request is within 1.35 times the limit, and the tail is far from it.** A typical strong request takes 2.8 to 4 times the probe: only 52% of the writes were fast, and the slowest node's sync had a p99 of 98 ms.
- **Packets per operation fell from 20 to 7.7** at the same rate. The run does not separate the shares of keys, deadlines, links and datagrams. At the full rate they are still 2.8 times the limit of 1.3.
- **The last machines were slow, and had no more work.** Ten servers and six generators lost over 30% to their hosts at the full rate, and the three busiest servers about 60%. There were 625 changes of leader. 72% of all failures were `overloaded`, and the longest outage of a shard for one thread was 28 s.
- Every shard had a p99 above 1 s, and the generators' own delay had a p99 of 1.8 s. So starved generators probably caused most failures; the report does not count them by generator. The [rehearsals](rehearsal.md) do, and found mostly other causes.
- Unexplained: 2,000 certificate handshakes per node, although clients have tickets. The script's polling commands are one source.

## The dense shape on one machine, near saturation

An idle VM of 32 vCPUs ran two clusters at once, each on 6 cores and tmpfs: `reference_run.py --quick --duration 10 --profile`. Three rounds alternated the builds. The two disturb each other, so the figures are probably too high: one cluster of B on another VM took 25.5 to 29.5 µs at 150,000/s.
A is `8f515a58`, B has [fewer and cheaper packets](../network/packet-count.md) (`c38b743f`, before its rebase), and C is B by [`make optimized`](../network/request-path.md#the-build). The causes are means of samples, which miss about 1 µs of the loop.

| µs per operation | `peak.toml`, 175,000/s: A | B | C | `peak_recipes.toml`, 150,000/s: A | B | C |
|---|---|---|---|---|---|---|
| UDP: own send path | 5.6 | 5.0 | 4.9 | 6.1 | 5.3 | 5.4 |
| UDP: the client's receive path and wake-up, on loopback | 3.9 | 3.7 | 3.6 | 4.4 | 4.2 | 4.1 |
| UDP: receiving | 1.9 | 2.0 | 2.1 | 2.1 | 2.0 | 2.2 |
| TCP between nodes | 1.6 | 1.7 | 1.7 | 1.8 | 2.1 | 2.1 |
| epoll | 0.5 | 0.6 | 0.8 | 0.3 | 0.5 | 0.7 |
| User code | 11.8 | 12.1 | 10.2 | 15.7 | 15.9 | 13.9 |
| **The loops**, range | 26.7 to 26.9 | 26.3 to 26.7 | 24.9 to 25.5 | 31.5 to 31.9 | 31.3 to 31.5 | 29.9 to 30.4 |
| **All threads**, range | 30.8 to 31.1 | 30.3 to 30.7 | 28.9 to 29.6 | 36.4 to 36.6 | 36.2 to 36.4 | 34.9 to 35.4 |
| Datagrams that the nodes send; all packets | 1.44; 2.93 | 1.35; 2.77 | | 1.59; 3.25 | 1.43; 2.96 | |
| Median causal p99 of 100 ms, in ms | 1.5; 1.2; 2.3 | 1.0; 1.4; 1.3 | 0.8; 0.9; 1.2 | 3.3; 1.8; 1.9 | 1.4; 1.8; 1.8 | 1.0; 1.3; 1.5 |

Every run missed the limits over its whole duration. The loops were 87 to 96% busy, and spend saved time on smaller batches, so the totals understate each gain. `poll_duration = 0` changed nothing at these rates.

The user code of `peak.toml`, from one profile with frame pointers at 150,000/s on a shared machine:

| Cause | µs per operation, of 10.9 |
|---|---|
| Leaders execute; witnesses record | 2.2; 0.5 |
| Prefetches for those requests | 0.9 |
| Streams, connections and their prefetches; decoding and validation | 1.9; 0.5 |
| Four followers receive; they apply | 0.3; 1.1 |
| Leaders flush and commit | 0.8 |
| Checkpoints, on the loop | 0.6 |
| Timers, clocks, system call wrappers and the rest | 2.1 |

### The distance to the roofline

An echo server takes 5.8 to 6.4 µs per exchange, and the protocol needs about 1.3 of them per operation: **8 µs, against C's 29 and a target of 25.** The nodes' sockets cost 6.6 µs per exchange on the machine of that echo server, so only the number of packets is left to gain there.

| Design | Would remove, estimated µs per operation | Why it is not built |
|---|---|---|
| AF_XDP or DPDK for clients' datagrams | Most of the 10.6 of UDP | It needs privileges and a queue of the device, and cannot be measured on loopback. **It is the only one that reaches 25 by itself** |
| A relay per group of game servers, which batches their requests | The same, on the nodes | Its own cores would have to be counted, and it adds a hop |
| Followers that keep only the log until a checkpoint | Up to 1.1; half of that for two of four | Their witnesses need the client tables and locks, and an election would first have to apply the log. Three of four already defer the cells |
| Two followers that get fewer batches | About 0.4 of TCP | A slow disk among the other two would delay commits, and witnesses would hold records longer |
| No witnesses on a fast network | About 2, by their 0.2 exchanges and their code | A strong write would take two round trips and two syncs' waits, and its p99 is the nearer limit |
