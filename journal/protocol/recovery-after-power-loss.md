# Shards that need a snapshot before they can serve

## Problem

After a power loss of all machines, V2 needs four of five replicas. If two were behind the retained log, the shard
waits for a snapshot. The fourth independent check measured outages of 25 and 34 s. The third had guessed at a long
uncommitted log, and `9a465c6` widened the window for that. Its test reproduced the mechanism, but that was not the cause.

## Reproduction

Five nodes and 16 shards on one machine, `peak.toml` at 200,000 operations/s. Two nodes are stopped for 12 s. Then all
are killed, lose their runtime markers, and start again. Builds ran alternately.

| Build | Longest outage, s | Longest loop iteration, ms |
|---|---|---|
| `9a465c6` | 19.4, 17.6, 21.8 | Not measured |
| The first transfer of an unavailable shard may exceed the limit of two per node, up to eight; a transfer survives a short link failure (`187360e`) | 9.6, 7.8, 11.9; later 11.3, 9.0, 10.0 | 242, 401, 262 |
| Also at most 4,097 waiting requests resume per iteration, and none before the leader serves (`eb30e28`) | 11.9, 12.5, 10.5 | 138, 122, 121 |

One node had won most elections, and spent both of its transfers on one shard at a time, which needed only one. Links
rarely failed here, so the first gain is probably all from the order. The last line may cost a second of outage;
the runs do not separate that from noise.

## Why links failed between running nodes

The first guess was that the transfers saturated the network. But in the check's logs, a leader fell silent for 0.5 to 1 s just
after a transfer ended, while the other node on its machine did not. A profile showed the wait queues. A shard that began
to serve ran up to 65,536 waiting requests in one iteration. Before that, it decoded and queued them all again for each
confirmed epoch, and every election in the cluster raises the epoch. A silence of 450 ms ends the node's
leaderships and their transfers, which causes more elections.

## The gain did not carry over to separate machines

The fifth independent check repeated the schedule that had taken 25 s, on other VMs, and measured 30 and 34 s. Link failures fell
from 39 to 8 and 15, and restarted transfers from 8 to 0 and 3. There, ten nodes shared 16 leaderships, so the
senders' limit mattered little. The slowest shards waited for a busy receiver while their other follower was free, which the new
order can cause: it often sends to only one of the two. The changes stay for nodes with many leaderships, as in a real deployment.

## A reproduction with slow links

Loopback had hidden the bottleneck, which is the receivers' links. The next reproduction used five network namespaces with two nodes
each, and 84 MB/s into each (`tc tbf`). It ran `peak.toml` at 60,000 operations/s for a million sessions, with 32 MiB of retained
log. Two hosts were stopped for 15 s before all nodes were killed. All 16 shards then needed a snapshot. The logs showed that 14 of the
16 first transfers went to one host, because every leader tried its followers in the order of their ids. The other host's link
carried mostly second copies, which no shard was waiting for.

| Build | Longest outage, s | Transfers started |
|---|---|---|
| `b67c143` | 15.4, 14.8, 14.8 | 35 to 40 |
| A hash of shard and node selects the urgent receiver. Its chunks go first at the sender, and the receiver drops other chunks meanwhile | 11.7, 11.0, 10.6 | About 35 |
| Also, an urgent transfer starts without waiting for the checkpoint | 9.8, 10.0 | 53, 54 |

The builds ran in mixed order, beside other work on the machine. The three parts of the second line were not timed separately. About
2.5 s of each outage is the nodes' start. In the last line, the checkpoint's cells probably overflow the small queue of forwarded cells, so
that many transfers start again; they do so on a link that would be idle. [scale-runs](../measurement/scale-runs.md#faults) has the result on separate machines.

The scenario test for the receiver's priority failed at first, and I blamed its setup twice. A trace showed a second fault. When
`snapshot_bytes_per_second` is the limit, a running transfer takes each new allowance on its acknowledgement, and a new transfer sends nothing
until that one ends. Urgent transfers may now spend the allowance further ahead.

Urgency is now a lack of quorum among the responsive voters that need no snapshot. The earlier test, that the leader does not yet serve,
missed a leader that loses its quorum in mid-term.

## Separate machines again

The sixth check measured 35, 28 and 20 s, which establishes no gain. The first transfer now started 0.1 s after the election, but took 16 to 21 s:
two nodes had won most elections, and each sent all of its transfers at about 30 MiB/s in total. The bottleneck had moved from the receivers to the senders.

One run also lost 12 s to a stalled event loop. A profile of another run showed two quadratic costs. Each stale witness record made the leader scan up to
65,536 waiting requests, which now have an index by id. Each cancel of an old id moved all later completions of its client; those that arrive more than 16
positions out of order now go to a B-tree, so that the usual append stays one vector operation. The stall itself was never profiled, so that these caused it is an inference.

## Not built

- Spreading the leaderships at the election after a total power loss. It is the next step, but a leader must have a current log, and cannot hand over before it serves.
- Pausing a sender's other transfers. If the urgent receiver has a slow disk, the shard's second transfer is the one that ends the outage.
- Choosing the receiver by its measured load. The hash needs no message, and second transfers fill an idle link.
- Continuing a transfer under another leader, whose store has another checkpoint.
- Serving with three unverified replicas. That gives up V2's tolerance of an old disk; `shard vouch` leaves the choice to the operator.

# Catch-up from the WAL

The transfers above moved whole shards to replace seconds of entries, which were still in the WAL. Nodes now retain it for absent members, and
a leader sends from it (flow-control.md, W1 and W2). Service no longer waits for the stale replicas either (V2). `power_loss.py` then sent no snapshot, and still measured 12.6 s.

My first guess was the elections. They took 0.1 to 0.5 s: the rest was the replay of 1.15 GB of WAL on each current node, at 100 MB/s. The same directories, on 8 cores with one disk:

| Change, each on top of the last | Until every shard serves, s |
|---|---|
| None | 12.6, 12.6 |
| Three of five replicas defer their effects | 9.6, 13.4, 15.3, 16.3 |
| Replay applies 128 entries at a time instead of each WAL record's few, so that prefetching works | 7.6, 8.8, 9.2, 9.4 |
| The heap reserve follows the replay | 5.1, 5.1, 7.0, 7.1 |
| Control: `dd` reads the three WALs | 2.4 |

The spread is the hypervisor's. After an idle minute it has taken the guest's free pages, and first touches were then 38 of the 61% of busy samples.
The control shows that no replay reaches 3 s with a WAL of that size, so `checkpoint_wal_bytes` decides. With the table store, in alternating runs:

| `checkpoint_wal_bytes` | Until every shard serves, s | Until all replicas have caught up, s |
|---|---|---|
| 1 GiB, the default | 5.7, 5.7, 5.5 | 10.6, 10.2, 9.7 |
| 256 MiB | 1.7, 2.1, 3.4 | 6.3, 6.6, 9.5 |
| 128 MiB, one run of an earlier build | 1.0 | 6.5 |

The cost of smaller checkpoints to the main job was not measured, so the default stayed.
