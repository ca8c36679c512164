# One rule for the placement of leaders

## Problem

Failover, return and balance had separate rules, and none knew the load or the state of a cache.

- On 25 machines at 450,000 operations/s, a node that had restarted 12 s earlier won all 16 shards of a lost neighbor, and 92,000 requests failed. Another failover split 11, 4, 1 and 0.
- Leaderships returned to cold caches, which failed 500,000 requests.
- After four of five nodes had paused twice, all four were on probation, and the fifth led every shard for minutes.
- A node that ran for 20 ms in every 100 kept leading, and a hot shard shared its node with as many others as any shard.

## Decision

Each leader applies one pure function to its shards (`choose_leader`; [H7](../../docs/flow-control-rules.md#leader-placement)), and elections follow the same order.

| Question | Options | Choice |
|---|---|---|
| Who decides | A controller at the metadata shard; each leader | Each leader. Heartbeats already reach all nodes that share a shard, and a failover must not need the metadata shard |
| The order of successors | A hash; announced by the leader; a shard's number among those of its preferred leader | The number. The hash split 16 shards 2, 8, 2 and 4. A recovery knows no announcement, and must know which shards to cache. Numbers come from the initial placement, or each move would change the successors of other shards |
| A follower with a longer log | It wins and then hands over; it gives the successor its entries | Both. The second (F4) needs one election per shard and no cold leader. The first remains for late detections |
| Warming | Mirror live requests; send the cached keys | The keys. A player is seen every 2 to 4 s, so mirroring would take over 10 s per shard, and needs code in the request path |
| Load | CPU time; requests | Requests. Batches grow with the load, so CPU time is not additive, and the simulator has none |
| Probation | For every node that failed; none; for the last only | The last. Without it, a node that pauses every 9 s loses writes each time. One excluded node of five leaves the others at 1.25 times their share |

It replaced the pacer of returns, the handover of unstable leaders with its exception for operators, the hashed priorities, and the probations per link.
The detectors of slow disks and unreachable nodes remain, and so does the immediate handover after their verdicts. No setting was added or removed, and there are two more classes.

## Short of CPU

A loop's *wait* is the time in which it has work, minus its CPU time. That covers quotas, signals and other processes, and excludes large requests, which lateness would count.

| Limit | Reason |
|---|---|
| A wait of 45% | A saturated loop that shares its core with one busy process waits 50% |
| Three times the peers' recent peak | Loops on one overloaded machine differ by less. See below |
| Peers at most 60% busy | They must have room for the shards of two such nodes |
| CPU time at most 25 points above the peers' | Otherwise the work is the cause, and would move with the shards |

These limits were reasoned, and checked only on the scenarios of the fault suite.

**The first version rotated the leaderships.** With five nodes on one core, a run had 84 transfers. Once backpressure had idled most loops, the one with work waited 50 to 71% against 15 to 23%,
handed over, and its successor did the same 1 to 3 s later. An idle loop never waits, so nodes now report their peak of the last minutes. The same run called two nodes' checkpoints hung,
because their caches had filled first. A batch must now take 5.4 s for that. If all stores are slower than that, leaderships still rotate, without a lost write.

## Results

Five nodes on six cores of an 8-core VM, 80 shards, `peak.toml` at 90,000 operations/s with 400,000 sessions, and `checkpoint_wal_bytes` of 128 MiB. A preloaded library limited each node to
16,000 reads/s. Node 2 was killed and restarted, and node 1 was paused 11 s later, for 13 s. There was one run each.

| | `bd0ad7b` | The new rule |
|---|---|---|
| Failures other than `rolled_back` | 55,498 | 1,105 |
| Leaders during the pause | 18, 24, 18, 20 | 8, 24, 24, 24, and 11 s later 19, 20, 21, 20 |

All were `load_queue` refusals. With the new rule, node 2 was still warming when node 1 failed.

The longest outage of a shard in the fault suite, from three runs of five trials, with both versions running at the same time:

| | `bd0ad7b`, ms | The new rule, ms |
|---|---|---|
| `crash_failover` | 57, 70, 68 | 32, 24, 73 |
| `silent_failover` | 503, 481, 487 | 471, 488, 484 |

A node that ran for 20 ms in every 100 handed over after 1.6 and 4.3 s in two runs, with no failed request.

## Not built

- A successor that is not warm yet still wins its shards, unless a [substitute](large-failovers.md) is warm.
- Two nodes that keep failing in turn each get leaderships back after `leader_return_delay`.
- A shard's load ignores the size of its requests.
- The leader's cache does not know which records are in use now, so a pass may warm old ones until it reaches its limit.

**On real machines the rule failed in both directions.**

| Run | Seen | Cause | Change |
|---|---|---|---|
| 40 servers of 2 cores, 98,000 operations/s | One VM lost 63% of its time to its host, against 0 to 15% for the others. It kept its shard, and every one of 56 generators had timeouts (1% of all requests) | The packets queued in the kernel and the tunnel. The loop slept until they arrived, which counts as idle | The stolen share of the node's cores is a second signal, with the same limits |
| 25 servers of 1 core, 10 shards | 17 verdicts in 6 minutes, each with a transfer: leaders waited 60 to 73% against 19 to 24% | Most peers led nothing, so the median was that of followers. Whoever led looked starved | The factor grows with the node's work relative to its peers'. That replaces the limit of 25 points of CPU time |

Not chosen: a verdict from the queueing delay of all links. It would cover any slow machine, but also a leader whose own writes fill its uplink, where an election is no help.

## Reasons for the rules

- **F4** The warm successor should win, and not whoever got the last batch. In their own term the entries equal a delayed message of the leader; in a later one they could replace committed entries.
