# Nodes that send heartbeats and do not serve

## Problem

A leader whose disk reads hung kept its shards and refused every cold key, while `status` was healthy. One that no client could reach
kept them too. One that paused for 2 s in every 9 s got its leaderships back after 5 s, and lost writes at each pause. When half of the shards had no
majority, sessions queued behind requests that timed out, and the causal p50 of the whole cluster was 1.8 s.

## Decision

A node judges itself, and hands over by the ordinary transfer, which loses no write and costs one election per shard. Stopping its heartbeats would
have been simpler, but loses the pending causal writes and a vote. The risk of any such rule is a false verdict, so each compares the node with
others (flow-control.md, H1 to H6). The simpler forms are kept as mutations, and fail so in the simulator:

| Simpler rule | Result |
|---|---|
| A fixed threshold for the disk | Nodes on equally slow disks all count as faulty |
| Counting the time in which the process did not run | A lack of CPU moves the leadership back and forth |
| No probes | A node without leaderships reads nothing, and so seems fit |
| Believing one peer, or a peer that was itself cut off | One broken link, or an outage of the whole network, puts nodes on probation |
| A constant probation | A node that crashes every 16 s leads again each time |
| Believing a client's report | The leadership never returns while one client keeps reporting |
| Handing over to any fitter node | Leaderships gather at the only node that one client reaches |
| Handing over with a hung WAL and no other majority | Causal writes stop, and no successor can commit either |
| Failing requests on one replica's report | An isolated replica fails requests in an ordinary failover |

The factor of 8 between a node's disk and its peers' is a margin for replicas that share one overloaded disk. The measurements behind it were not recorded.

## Results

Real processes on 8 cores, one run each of the fault suite's scenarios:

| Fault | Handover | Needless elections | Failed operations | Lost writes |
|---|---|---|---|---|
| Hung reads | 970 ms | 0 | 248 | 0 |
| Hung WAL | 965 ms | 0 | 0 | 0 |
| Cut off from clients | 1,014 ms | 0 | 0 | 0 |
| Three pauses | At the first only | 0 | 1 | 1 |

With 8 of 16 shards unavailable (`lost_majority.py`), the same sessions' reads of an available shard had a p50 of 79 µs, and none failed. Their p99 of 266 ms is the wait until the outage is known.

[leader-placement.md](leader-placement.md) later limited the probation to one node, and added a shortage of CPU.
