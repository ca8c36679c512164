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

## Not built

- Choosing the less busy receiver, or a receiver that serves urgent transfers first. This is the next step.
- Pausing the transfers of shards that serve. A paused transfer accumulates forwarded cells until it is abandoned.
- Continuing a transfer under another leader, whose store has another checkpoint.
- Serving with three unverified replicas. That gives up V2's tolerance of an old disk; `shard vouch` leaves the choice to the operator.
