# The full-size run, on 500 of the 1,000 machines

## Questions for separate machines

1. Do 400 shards with TLS and default timers serve 900,000 operations/s from 5,000 clients, through the loss of ten leaders' machines and of a zone? Which machine causes each failed request?
   One machine cannot offer that load. The [rehearsals](rehearsal.md) had at most 110 servers, and their worst failures came from costs that grow with the number of nodes. Only the full size answers this, and it is run once.
2. Before that: do the programs, each step, the faults and the collection of results work on fresh machines, and does a server's disk suffice? About 12 machines answer this.

1,000 machines were refused; at most 500 were available. So question 1 is asked of 500, with the full load.

[docs/scale.md](../../docs/scale.md#the-full-deployment) has the results against the targets. The analysis is model-labelled. The two runs took 7 and 696 core-hours.

## The rehearsal on 14 machines

Five servers and 11 generator processes ran all phases at 20,400 operations/s, before the [fixes of large failovers](../network/large-failovers.md). Only 9 `rolled_back` failed, the longest outage was 554 ms, and the audit and the history passed.
The cut server had just handed its shard over, so that cut caused no failover. The run found one error in the start script, and that 3.75 GB of accounts need 7 GB of disk.

## The shape

The plan had 400 servers and 598 generator machines, with 1,070 operations/s per core. With 500 machines, the options were:

| Servers; generators | A generator's operations/s | Verdict |
|---|---|---|
| 200; 298, at half of the load | 1,500 | Rehearsed, but it does not ask the question |
| 400; 98 | 9,200 | Too near the tunnel's limit |
| 320; 178 | 5,050 | The disks that can lose power are too small for 6 or 7 replicas |
| **360; 138** | 6,500 | Chosen, with four processes on each generator |

**The estimate behind that was wrong.** I took 1.5 datagrams per operation from the dense shape, and expected a fourfold reserve. A client here sends a node one request in 2 s, and needed 2.2. The network device counted 4, with the tunnel's own packets.
So a generator sent 26,000 packets/s, and its limit was about 45,000. Nothing was rehearsed at this load per generator; 20 machines would have shown it.

Two leaders in each zone lost power for about 15 s, among them those of the hottest shard and of the recorded one. Their machines kept answering with resets, so only the zone's cut of about 20 s was a silent failure.
Creating the cluster took 4 s, and loading 300 GB five times over 170 s.

## Failures

A generator machine counts as *congested* within 3 s of a second in which it failed requests to 60 or more shards.

| Phase | Operations | Failed | On congested machines (their number) | On one machine with broken links | Others | Of those, the hottest shard |
|---|---|---|---|---|---|---|
| Steady | 270.0 million | 4,230,388 | 4,113,100 (51) | 665 | 116,623 | 74,802 |
| Ten machines lost | 40.5 million | 618,118 | 616,633 (14) | 1 | 1,484 | 92 |
| Zone lost | 49.5 million | 1,013,173 | 969,451 (19) | 18,939 | 24,783 | Under 700 |
| Lag | 22.5 million | 541,282 | 508,321 (10) | 18,599 | 14,362 | 5,744 |
| Auction | 22.5 million | 476,761 | 424,474 (11) | 18,314 | 33,973 | 21,505 |
| Twice | 107.8 million | 18,255,867 | 18,026,805 (137) | 104,702 | 124,360 | 41,955 |

By code, 17.4 million were `unavailable`, 6.4 million `overloaded`, 1.3 million `indeterminate`, 6,044 `conflict` after a lock's timeout, and 57 `rolled_back`. More than half failed only because an earlier request of their session had.
The failovers lost 28 causal writes. The lag's own dependent sessions had 4,350 failures, as expected.

### Congestion that sustains itself

Before the last phase there were 125 episodes. Many began with 20 to 50% of stolen time, and six at the zone's return. But the longest, of 185 s, began with 4%, and what started it is unknown. That machine:

| | Before | In the episode |
|---|---|---|
| Failed requests/s, of 6,500 | 0 | 4,500 to 5,700 |
| Idle cores, of 5 | 2.6 | 0 to 0.5 |
| Cores of the generator processes | 0.8 | 2.1 |
| Sent packets/s; MB/s | 25,500; 5.4 | 35,000 to 49,000; 18 |
| TCP connections opened in the whole run | 24,700 on a machine without a long episode | 609,000 |

Each timer of a client assumes that one node is late. When its own machine delays all packets, all of them expire together:

| After | The client |
|---|---|
| 20 ms | Retransmits (M4). A stream with a request every 2 s learns a longer round trip slowly |
| That retransmission, or 100 ms | Asks other replicas for the leader (H8) |
| 2 s | Closes the connection, repeats an Open, and after 300 ms tries TCP (M8) |

The [rehearsals](rehearsal.md#starved-generators) had blamed such failures on stolen time alone. That starts many episodes, but does not explain their length.

`tests/reproductions/client_congestion_outlasts_stall.py` shows it on one machine: 100 clients need 2,000 packets/s, and their link stalls for 3 s. A stall of 1 s was enough at 4,000.
I tried three changes in it, each of which applies while many nodes are late and none is prompt. Each cell is one run, and says whether requests still failed at the end, 23 s after the stall.

| Client | Link of 4,000 packets/s | 6,000 | 12,000 |
|---|---|---|---|
| Unchanged | All fail; it offers about 10,000 packets/s | All fail | Recovers in 8 s |
| A: one lookup per 500 ms | Nearly all fail; 6,600 | | |
| A, and B: connections stay open for 10 s | Nearly all fail; 4,400 | Recovers in 12 s | |
| B, and C: no retransmission for 3 s | Nearly all fail; 10,000 | | |
| A, B and C | 60% fail; 3,600 | Recovers in 9 s | |

Without A, the prototype did not count silent nodes as late, so B had little effect. **None was kept.** Together they lower the reserve that a recovery needs from at most six times to three, and the run had 1.7.
They also delay the detection of real failures, which no scenario covered yet. A fix probably needs one window for all of a client's packets, in place of a timer for each node.

### The retry budget

The fix is rule [M10](../../docs/rules/datagrams.md), made after the run. The reproduction's link now carries 4,000 packets/s, twice the need.
The table has the clients' packets per second, by their first frame, from 1 to 5 s after the stall. A loaded machine ran it.

| Client | Requests | Acknowledgements | Ping replies | Lookups | Retransmissions | Opens | TCP | Last failure after the stall |
|---|---|---|---|---|---|---|---|---|
| Before the stall | 1,370 | 500 | 0 | 9 | 18 | 0 | 80 | |
| Unchanged, 1 run | 0 | 0 | 0 | 0 | 0 | 4,900 | 3,000 | No recovery, at 12,000 packets/s |
| A budget for all retries and reports, 2 runs | 600 | 2,100 | 760 | 230 | 130 | 110 | 240 | No recovery |
| No report in congestion, and no close within 4 s, 2 runs | 690 | 2,200 | 640 | 270 | 180 | 1 | 160 | 16 s; few after 12 s |
| **No report without a frame from another node**, 7 runs | 990 | 2,050 | 0 | 270 | 100 | 0 | 180 | 8 to 10 s; few after 8 s |

Opens and TCP attempts dominated, not retransmissions. Behind them was a cause that the first analysis missed: each report of a silent leader (H4) makes two nodes ping clients, and retransmit those pings.

What remains:

- The recovery takes 8 s because of acknowledgements, probably of the nodes' retransmissions, which have no budget.
- New requests and cancellations have no budget, and admission control is unchanged. A stream that has retransmitted holds them until an acknowledgement, which sufficed here.
- A client with a round trip above 150 ms counts as congested until B2 has learned that delay, at 10 ms per second.
- No seed reaches the budget, so only `RetryBudgetScenario` checks it. Nothing was measured with TLS, on separate machines, or with the run's reserve of 1.7.

### The other failures

| Where | Measured |
|---|---|
| The hottest shard | Its leader had 0.1 to 0.5 idle cores of 3, with 26,000 to 32,000 sent packets/s and 14 to 21% stolen, which is below the limit for a handover. After the power loss, its successor led for 116 s with few failures. The shard then returned, which explains its failures in the lag's and the auction's phases |
| Four shards for 3 s, and two for 1 s | One server took over two shards within 0.1 s, and then had 0.3 to 0.5 idle cores. The first of the two servers led four, and shed one after 4 s |
| Three servers beside the zone's loss and the lag | Their hosts took 37 to 59% |
| The power loss | The ten leaders' shards had outages of up to 606 ms on uncongested generators. Other shards had up to 857 ms then, and one 1.7 s on one generator |
| The zone's cut | Different peers saw a node's links end 0.7 s apart. Elections followed the first by 0.7 s. Of 93 shards, the median had a longest outage of 1.36 s. 3,412 requests were refused with `load_queue` |
| One generator machine | The tunnel's links between it and a part of the cut zone did not return |

The remaining failures are scattered over the shards. They are probably shorter episodes, and requests behind one to the hottest shard; I did not separate them.
There were 569 handovers in the steady phase and no other election. The nodes still had 260 certificate handshakes per second in all, which the fallbacks to TCP may explain.

## The tools

- A result holds only the histogram buckets that have values, and several threads decode results. Merging 552 took under a minute.
- The first merge passed its barrier without two congested machines. The figures are of a second one, with all workers.
- `scale_report.py` takes 4 minutes for 25 million failures. It runs after the machines are released.
