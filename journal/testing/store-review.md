# Review of the table store, deferred effects and rolling checkpoints

Model-labelled. A reviewer who wrote none of it read the table store and its import line by line, and also the checkpointer,
the effect buffer, the confirmation of Appends by range, result records and the gateway's leases.

## Findings

| Input | Result | Fix |
|---|---|---|
| A process is killed between the write and the sync of a catalog edit. Power fails early in the next start | That start had deleted the files that the edit replaced, so the older catalog listed missing files. A sole replica would lose data | The start syncs the catalog before it deletes anything |
| Two parts of one transaction wait on one node, and the first fills half of `max_waiting_bytes` | An idle node refused the second part in every attempt. 5 of 6,600 simulator seeds failed liveness | The transaction that fills a pool is admitted whole |
| One of three replicas silently loses a cell, and a move or a lag replaces another with a snapshot before the scrub | One intact replica stood against one, and the shard reported a conflict, as D4 says. The simulator expected a repair | The simulator accepts that conflict, only if exactly two replicas are intact and the others unconfirmed |
| Two peers restart, and get other frames of a node before its first heartbeat. Or a node reboots while its peers keep its old connections | Their heartbeats echoed a monotonic clock that was not the node's. Its cluster time moved by the difference of the uptimes, 35 hours in one seed of about 200,000, and a record expired early | An echo needs a heartbeat on the present connection, and one from the future is no sample |
| No log is retained, one replica is intact, and a follower needs a snapshot | Each marker of a scrub outdated that snapshot, and the follower's return started the next scrub | A scrub starts without a follower that is being probed |

The first was found by reading. No power loss of a virtual machine showed it, since there any sync commits all renames and deletions.
`StoreCrashTest` now stops the store before each sync, keeps or reverts each unsynced entry and write, and opens the result.

Two fixes of the second were rejected. One free slot for each shard would cost 100 MiB with 400 shards.
A minimum size of the pools would have kept the simulator from filling them.
The first attempt recognized only prepares, and so missed the decider's part, whose own id is that of the transaction.

For the third, a move could keep the old voter until a scrub has confirmed the new one. Every move would then wait for a scrub,
in order to repair a state that already gives no wrong answer.
Two versions of the simulator's rule looked for a move, and each missed a seed: a move before the injection, and a snapshot without a move.

The reboot in the fourth row was found by reading. Random simulations could not reach it, since their monotonic clocks continued across a reboot. A power loss now resets them.

## What passed

Real processes, mostly with checkpoints of 4 MiB. The model load made conditional strong writes of up to 120 KB to 1,800 records, a quarter of them
as transactions, and compared every record with a replay of the acknowledged writes. Its script is not in the repository.

| Check | Amount |
|---|---|
| Power losses that drop unsynced writes, with the model load on clusters of 1, 3 and 5 nodes | 9, with 460,000 acknowledged writes |
| The model load under kills, reboots, wiped disks, restores of backups and random damage of any file | 367 faults, 41 of them damage; 930,000 writes |
| The same on a sole replica whose disk another program fills; with 256 descriptors | 24 full disks; 36 faults |
| Conversion of stores that release 0.1 wrote, killed at random times | 120 kills |
| Conversion of such stores with a damaged file | 9 sole replicas refused to start; 9 others were repaired |
| Pipelines that are resent after the gateway is killed or stopped, strong and causal | 32 restarts, 258,000 increments, none applied twice |

The first version of the last check passed without one resend, since redis-py 4 does not repeat a pipeline. Counting the `RESENT` replies showed that.
