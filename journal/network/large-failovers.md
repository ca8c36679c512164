# Failovers in large clusters

On [276 machines](../measurement/rehearsal.md#causes), failovers failed 31,000 requests, and one outage took 3.9 s. The three causes below were found by reading the code beside that run's logs.
Each has a test that fails without its fix. None was measured by itself on separate machines.

## The next leader was cold and busy (H11)

The placement fixed the order of succession, and only its first follower was warmed. If that node was down or faulty, elections skipped it, but nobody warmed the next one.
After a failover the new leader was itself that follower, so its shard had no warm replica at all. And the order ignored that a node already led a failed peer's shard.

| Option | Result |
|---|---|
| One order by load, for elections and for the balancer | Written first, and discarded. It needed a looser limit in `SettlesWithinQuarterOfMeanUnderSkewedLoad`, and leaderships flapped during an upgrade with two nodes absent |
| Each follower ranks the others by their heartbeats | Not built. Followers would disagree, and none knows which cache is warm |
| The leader announces an order for elections and handovers, and the balancer keeps the placement's | Chosen. No existing test changed. It starts with cluster version 4, so an upgrade runs as before |

- A follower is *crowded* above 1.5 times the lower median of the fit followers' loads. Against the lowest load, one idle node would be next in all shards of a leader.
- A warm follower precedes a less loaded cold one, so the order changes only once the substitute is warm. A substitute stays until a returned successor is warm again.
- A substitute is chosen after `leader_return_delay`, and not on a saturated node. So warming adds nothing to the first seconds of a failover. A second failure in that time meets a cold cache.
- The placement's successor keeps its cache beside a substitute, so such a shard has three.
- Idle nodes tick more slowly than the 50 ms between two candidates. One scenario therefore elected the second follower, until it kept its load during the failover.

## Handshakes between nodes (H9)

A node's own client sends wounds, and has no ticket. It closed each connection after 5 s, which made 2.6 certificate handshakes per second among 110 nodes, and 110 at once at a new leader.
It now keeps them like an application, apart from the metadata shard's followers. That costs up to two descriptors per other node. A first contact still takes a handshake.

## Needless refusals (B2)

| Fault | Fix | In the test, before; after |
|---|---|---|
| A request without a reply, such as the discard after each transaction, counted as unread. It filled a small window for 250 ms | It is not counted | Refused; admitted |
| A window widened by 15% per reply, and ended only after 16 requests without a refusal. With two requests per second, it outlasted its overload by many seconds | It also ends after 700 ms of prompt replies | 4 s after an overload, 442 of 2,000 clients refused; at most 20 |
| One session's wait in a failover opened the window for all, once the new leader had been slow for 1 s | The queue must have stood for that whole wait | Refused; admitted |
| A starved machine delays all replies, and its client blamed each node | After late replies of 8 nodes without a prompt one, refusals start at half of the timeout instead of an eighth | 8,910 of 30,000 refused at 70% of the capacity for 3 s; 0 |

A machine that stays starved still causes refusals, since its requests would otherwise all time out. If every node of a large cluster is overloaded at once, refusals start about 1 s later,
and at twice the capacity 1% of the first 10 s's replies came after the timeout. A client of fewer than 8 nodes cannot tell the two cases apart, and behaves as before.

## Restarts and moves on one machine

At `7b3e1936`, on 12 cores that compilers shared, with a load average of 50 to 125 on 32 cores. Each row is one run of `time_restart.py --tls`, with three nodes on four cores and one request per client and second.

| Clients | Event | Connected after 5 s | Failed requests | Generator's delay, p99 |
|---|---|---|---|---|
| 20,000, UDP | SIGTERM | 95% | 0 | 30 ms |
| 20,000, UDP | SIGKILL | 80% | 13 `rolled_back`, 6 `input_queue` | 532 ms |
| 10,000, UDP | SIGKILL | 78% | 2 `rolled_back` | 87 ms |
| 10,000, TCP | SIGTERM | 71% | 0 | 7 ms |
| 10,000, TCP | SIGKILL | 99% | 0 | 6 ms |
| 17,000, TCP | SIGTERM; SIGKILL | 75%; 52% | 60,916; 74,231 | 8.5 s; 8.9 s. These runs measured the starved generator |
| 50,000, UDP, a tenth of that rate, `memory_bytes` of 4 GiB | SIGTERM | 38% | 0. All had been connected; the node had 350 MiB with 30,000 | 70 ms |

So a crashed node does not have all clients back within 5 s. Nothing tells an idle UDP client of the crash, and it checks the stream only with a request to a shard that prefers that node (H10). The other nodes serve it meanwhile.

Adding 80 nodes to 400 with 400 empty shards took 5.4 s. With 1,000 nodes and 2,000 shards, the longest call of the planner took 7.2 ms of CPU time, in three runs each of two additions and a zone's loss and return.
An outage of the metadata shard left 20 connections per node among 60, after 19 before. Each of five zones led 4 of 20 shards on 50 nodes.
