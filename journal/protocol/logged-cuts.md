# Logged cuts

## Problem

An [archive](../operations/continuous-backup.md) copies each shard's log, and must later name a prefix of every log such that no write is included without its cause, and no trade by half.
It needs such a cut every second, also for the time during which no archiver runs. The rules are CB1 to CB6 in [core.md](../../docs/rules/core.md#cuts).

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| The number of a cut | The epoch, as a counter | The second of the cluster time. A majority of clocks that jumps ahead would stop the cuts until that time, and an election, which skips the lead of CB2, for 32 s |
| How nodes learn the highest served epoch | From the highest proposed one, less the fixed lead | The design added a field to heartbeats, and let the lead vary from 32 to 64. A proposal per tick costs nothing more, since it travels with the Cut entry |
| A term's first cut | The new leader raises its epoch by one as soon as it serves | The design had a special entry between the replay and the view. Omitting that without a replacement is sound too, but each election would then void the cuts until the next tick, and a rebalancing has several elections per second |
| A leader that may not append | It serves the epoch and closes nothing, so those cuts stay incomplete | Closing them later. A deferred request (D7) or a replay would then be on the wrong side |
| The switch | The stored setting `cut_interval`, off by default | Always on: every idle node would sync its WAL and wake its followers each second |
| Reading the log | `HistoryReader` and `ChangeFeed`, which return runs of entries instead of decoded writes | A second reader for the entries in memory. It would repeat the rules for cursors, gaps and conflicts |

## Checks

A fifth of the seeds log cuts. `CutChecker` sees every committed entry, and tests each complete cut:

- It has the causes of its writes. A workload of chains across shards stores in each value the numbers of the writes that its session had made or read.
- It has every vote of a transaction whose commit it has, and the commit of every lock whose deciding vote it has discarded. This covers all workloads.
- No hash is closed twice.

The checker shares no code with the product beyond the format of entries, and never looks at the epochs of requests.

## Limit

A cut is causal, and not one instant. Its entries are normally as far apart as the nodes' clocks, and up to two intervals after an election.

## Reasons for the rules

- **CB1** The epoch rises by one per interval, whatever the number of nodes. No wrong clock can make a cut inconsistent.
- **CB2** E2 would hold causal requests after each tick while a quorum's disks stall.
- **CB4** A replayed write's original epoch is unknown, but below the new term's (E3). A handover needs a log that stops growing.
