# Moves, planning and leaders with 1,000 nodes

## Problem

Model-labelled runs of release 0.3.3 with up to 1,000 node processes showed:

- Adding 80 nodes to 400 took 100 s for 320 empty replicas. A report applied only to the exact map version of its confirmation (V13), so one leader won each version, and all others confirmed again.
- Each of these attempts ran the planner on a serving loop, for up to 670 ms. `failure_timeout` is 450 ms.
- At most 64 replicas moved at once. A lost zone of 400 replicas of 7.5 GB would take seven rounds of 2 minutes.
- With 400 shards, two of five zones had all leaders.
- After moves, the loss of two zones left 2 of 287 nodes without a clock quorum.

## Reports

| Option | Result |
|---|---|
| Keep the version of each shard's last change of moves, so that a confirmation outlasts other changes | Needed, but each completion is still a map version and a run of the planner |
| Compare the shard's members and moves instead of a version | Unsound: the same move can start again after a move back |
| A controller with a link to each node | Not built: a thousand more heartbeats on one node |
| Nodes write their reports to a record, whose leader applies them together (V14) | Chosen, with the first. It uses the connection of the polls, and the leader has no state that a failover must keep |

The reports are causal writes, since a strong one would connect each node to the five witnesses. So `strong_only_fields` no longer applies in the metadata shard.
Below cluster version 4, nodes still change the map themselves, because the leader may be of the earlier release.

The first version repeated a report as often as it polled, and the report went first. A node with an outdated map then never polled again. Eight scenarios and 6 of 530 seeds found that.

One run with 400 shards on 12 cores, tmpfs and default timers. The earlier figures had 8 cores and `failure_timeout = "3s"`, and both runs saturated their cores.

| | 0.3.3 | Now |
|---|---|---|
| Add 80 nodes to 400 | 100 s | 9.3 s, in 18 map versions |
| Repair of one of five zones of 480 nodes, after `repair_delay` | 68 s | 7 s, in 14 versions, with up to 351 moves at once |

A shard still has one move at a time, and a new group of five nodes takes over whole shards. So an addition needs five rounds, each with a poll of the map.

## Planning

| Cause | Change |
|---|---|
| `choose_target` rated every node | Each zone keeps its nodes ordered by load. Only the lightest one and the members' peers can win |
| A node that could shed nothing rated targets for all of its replicas | It first asks only for the lightest node |
| The limit was 128 planned moves, whatever they cost | 30,000 units of work, about 3 ms. The metadata leader plans again until a change starts nothing |
| Each redirected move built a model; each added node normalized all addresses; `find_node` was linear | Once per change; binary search |
| Leaders were balanced by one search of the cluster per node | All equally loaded nodes share one search |

CPU time in ms of one call, as the maximum over a whole operation with batches of 200 completions. The old figures are the maximum of only the first three calls. Single runs on a busy machine.

| Nodes × shards | Initial map | Add 20% | Add 4% in one zone | Zone lost | Zone returns |
|---|---|---|---|---|---|
| 1,000 × 2,000 | 222 → 4.0 | 84 → 8.3 | 283 → 7.9 | 13 → 7.0 | 6.6 → 7.7 |
| 1,000 × 400 | 36 → 1.2 | 73 → 4.8 | 25 → 4.0 | 6.9 → 2.1 | 2.8 → 2.1 |
| 1,000 × 2,000, with four nodes per host in three zones | 117 → 3.6 | 83 → 6.9 | 40 → 7.0 | 22 → 7.2 | 16 → 10.5 |
| 100 × 4,096 | 124 → 5.5 | 61 → 4.1 | 54 → 6.5 | 7.8 → 5.4 | 13 → 6.8 |
| 5 × 4,096 | 1,136 → 4.4 | 35 → 5.0 | | | |

The initial placement must not change. Its hash equals the old code's for 5,340 topologies, and `PlacementTest.EqualsThatOfEarlierReleases` keeps six.

A first attempt at the leaders kept one search per node, and remembered the bounds that failed searches had proven. The change that ends a repair still took 20 to 69 ms, since the successful searches are long too.

## Leaders and zones

The initial map includes the leaders, and all releases compare its hash. So it stays, and the metadata leader rebalances version 0 once, if that changes anything.
A leader passes to a node with fewer if that evens out the zones, and a later pass over the hosts would not undo it. An existing cluster gets this from its next moves, or from `node rebalance`.

## Clocks

A node added clocks until no zone had more than 40%. After moves, its shard peers could put half of them in two zones. With five zones and five replicas, the two largest now have at most 45%.

## Not done

- Creation sends each node up to 32 whole maps, 1 MB at 1,000 nodes, once. Asking for versions first needs a new message to save that.
- If a few nodes of a lost zone remain, for example beyond the third that may be marked lost, spreading over zones gives them that zone's whole share, until their disks are full. The benchmark's three-zone case ended with 657 more replicas on such a node.
- Only a shard's leader sends a snapshot. With fewer shards than nodes, a repair uses as many senders as there are shards.

## Reasons for the rules

- **V14** Of competing changes only one succeeds, so hundreds of moves would take as many map versions, and far more runs of the planner.
