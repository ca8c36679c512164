# Placement, the cluster map and repair

## Problem

A shard sees about 2,250 operations/s, so batching works only if a node has few peers. The cluster
must also spread replicas over machines and zones, and repair itself at 2,000 nodes without a cost
on the data path.

## Placement

| Option | Result |
|---|---|
| Disjoint groups of five | Not built: it leaves nodes unused unless their count is a multiple of five. |
| Consistent hashing | Not built: every shard has other peers, and 400 shards balance poorly. |
| Greedy choice by (host and zone excess, load, new peers, interleaved order) | Chosen. It yields disjoint groups where they exist, and the planner shares it. |

Leaders are balanced afterwards, by shortest chains of transfers. Figures for 400 shards, two nodes
per host and five zones; CPU time from single runs on a busy machine:

| Hosts | Initial map | Most peers | After a host is lost | After a zone is lost | After doubling |
|---|---|---|---|---|---|
| 25 | 2.8 ms | 4 | 81 moves, 12 peers | 411 moves, 35 peers | 1,000 moves, 4 peers |
| 203 | 17 ms | 7 | 10 moves, 10 peers | 401 moves, 19 peers | 814 moves, 8 peers |
| 1,000 | 52 ms | 4 | 3 moves, 8 peers | 401 moves, 8 peers | not run |

The slowest planning step took 24 ms, on an event loop. Known costs:

- Load outranks peers, so a repair breaks up groups, and nothing regroups them. `node replace`
  keeps the group. The effect on throughput is not measured.
- The lost zone at 25 hosts held 401 replicas and took 411 moves: the greedy plan is not minimal.

## Who decides

A controller at the metadata leader would need a link to each of 2,000 nodes, and state that survives
its failover. It was not built. Shard leaders already know which peers are silent and when a view
has settled, so they report both by compare-and-set. Each change runs the pure planner and starts the
next moves, and the map holds the moves in progress, which makes the throttle global. At hundreds of nodes the reports competed, so the metadata leader
now [applies them in batches](moves-at-scale.md), and the planner is faster than measured here.

Nodes poll, with a conditional read that returns nothing unless the map is newer. At 2,000 nodes the
node list is 57 KB and the placement 4 KB, so they are separate fields and a move sends only the
second. The interval grows with the node count, to 4 s at 2,000 nodes. That size has not been run.

A new leader with an old map moved its view back toward the old placement. That seemed merely wasteful, and
[stopped shards](../testing/simulator-findings.md#undone-moves).

## Measured

50 node processes in five zones on one machine (load average above 80), 400 shards, 50,000 sessions at
5,000 operations/s, `repair_delay = "5s"`; one run. After SIGKILL of one zone, all its replicas were
rebuilt within 12 s, the delay included, in 204 map versions. The audit passed, the longest outage of a
shard was 146 ms, and the only failed requests were four reports of lost causal writes. The zone got
its share back 8 s after its restart. `status` took 79 ms there, and 51 ms for 2,000 replicas on five nodes.

## Reasons for the rules

- **V5** Consecutive views must have intersecting quorums, and a removal must not look like a lost disk.
- **V9** A leader with an older map than its predecessor would undo a completed move, after which the old node may be gone.
- **V13** The map cannot tell how far a move has got, and a deposed leader's old view can equal the placement.
