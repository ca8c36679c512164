# Replication over a slow link

## Problem

Lag was survived only when `shard throttle` caused it. With one leader's links limited to 4 Mbit/s for 9 s, each follower link queued up to
4 MiB of entries in its socket, which is many seconds of that link. Heartbeats waited behind them, so the leader refused causal requests to keep
its term ([overload.md](overload.md)): 38% of the cluster's causal operations failed, reads included, at a backlog of only 10,000 entries.

## Decision

The backlog belongs in the log, which is bounded and already counted. `SendWindow` lets each link carry what it has delivered within about
one heartbeat interval, and the refusal rule is deleted. Each part has a mutation; these are their results in the simulator's scenarios:

| Without | Result |
|---|---|
| Fragments of a large frame | A heartbeat waits 1,243 ms instead of under 150, and the leader loses its term |
| Draining all links before their latency is measured | The shared queue counts as latency, and heartbeats wait 217 ms |
| The latency in the horizon | After a route gets 200 ms longer, 683 entries are pending instead of at most 40 |
| A debt for a message that exceeds its turn | The shard with small entries gets 311 KB instead of over 600 |
| The loops' lateness in the horizon | A busy follower is taken for a slow link. Throughput alone did not show that, since the next measurement counts it as latency |
| Headers that do not name an unsent run | 12 mismatches, each of which repeats a run |

A second connection for heartbeats was not built: it shares the bottleneck's queue. The figures of the window's earlier versions were not recorded.

## The end of the limit

With a real `tc` queue and packets of 1,500 bytes (the fault scenario `limited_links`), nothing failed during the limit, and 7,579 independent
requests failed in the second after it. A relay on loopback had not shown that. The leader sent its backlog in large steps, but read only 16 KiB of a client per
iteration, and so completed 800 of 2,500 requests per 100 ms until the client refused them.

A constant limit on sends would cap replication in long iterations, and a larger read would weaken the fairness between clients; neither was built.
`SendLimiter` limits links only while a client's input waits, and in proportion to the input. No such request failed in the next three runs, and the
longest outage fell from 104 to 33 ms in the first.

## Memory

Five nodes, the generator and the relay on 8 cores, `measure_limited_links.py`. Growth of the largest node, in MiB, in single runs unless stated:

| | At 100,000 pending entries | At 200,000, after 9 s |
|---|---|---|
| Heap reserve of 1.5 times the usage, in steps of 64 MiB | 128 | 192 |
| The same without a limit on the links | | 64 |
| No reserve (`memory_bytes = "3000MiB"`) | 72 | 144 |
| Reserve of 1.25 times the usage plus 64 MiB, in steps of 32 MiB (three runs) | 96, 65, 64 | 160, 161, 160 |

So the reserve, not the backlog, caused the miss, and a third of the growth is the ordinary traffic's new data.
Once followers deferred their effects, the largest node need not be the limited one, so the script now reads that leader's own size.
