# The reference run's method, and the baseline of 0.3.3

## Problem

`reference_run.py` started directly after its bulk load, inside that load's checkpoints, which a deployment does not have. It also had no way to find the best rate and number of cores.
The change corrects the measurement. **It is no gain of the product**, so all later ratios use the figures below.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How to end the load's checkpoints, in any release | `shard compare`, which forces an unpaced checkpoint on every node, and then a rest | Waiting for `checkpoint_interval` takes 2 minutes. A restart empties the caches |
| How to search on one loaded cluster | The rates are ascending phases of one run | A run for each rate needs a new load, since the audit starts from the loaded state. Each number of cores still needs a new cluster, because nodes choose their cores when they start |
| How to model private disks on tmpfs | A preloaded library delays `pwrite` on descriptors with `O_DSYNC`, so it works for released programs | A switch in the product. A loop device over FUSE would add kernel threads to the nodes' cores; it was not built |
| Generator threads | One per 10,000 operations/s with 2,000 clients | Its delay p99 then stayed below 115 µs in every run below, at up to 160,000/s |

## The baseline

`3fa47af` with its own client and generator, on three idle 32-core VMs (AMD EPYC, one virtual disk). The host stole at most 0.08 cores. Every full audit passed.
Each row is **one** search with steps of 7 or 8 s, after a rest of 10 s (25 s for the reference shape). Cells are operations/s per core, and the causal and strong p99 in ms.

| Shape, workload | Cores | Highest step within the limits | Next step, or the lowest |
|---|---|---|---|
| Dense, `peak.toml` | 5 | 6,000: 0.86; 2.7 | 7,474: 1.07; 3.0 |
| | 6 | 6,000: 0.88; 3.0 | 7,474: 1.36; 4.0 |
| | 7 | None | 7,000: 3.2; 8.6 |
| | **8** | **9,743**: 0.89; 3.0 | 11,495: 1.46; 4.3 |
| | 10 | 8,259: 1.00; 3.2 | 9,743: 1.46; 4.5 |
| Dense, `peak_recipes.toml` | 7 | None | 4,000: 1.47; 5.7 |
| | 8 | 6,178: 0.70; 4.7 | 7,860: 0.96; 5.7 |
| Dense, `peak.toml`, TLS | 7 | None | 6,000: 4.8; 11 |
| | 8 | 7,339: 0.83; 2.9 | 8,985: 1.70; 5.3 |
| Reference, `peak.toml` | 8 | 36,000, the last step: 0.82; 4.5 | |

The release pins its loops only from 8 cores on. Why 7 cores were worse than 5 and 6 in all three searches is not known.
The reference shape's search lasted 40 s, which is too short for the disk's stalls and for merges, so its figure is an upper bound.

**A search overstates the rate.** Two full runs of the dense shape with `peak.toml` on 8 cores both missed, so no rate of the release is confirmed. Lower rates were not run.

| Per core | Causal; strong p99, ms | Median p99 of 100 ms | CPU, µs/operation | Packets | Checkpoints per node | |
|---|---|---|---|---|---|---|
| 9,750 | **3.6; 7.3** | 0.90; 3.3 | 57.1 | 3.86 | 5 | Missed. The worst intervals were in the last 15 s |
| 7,750 | **2.1**; 4.7 | 0.64; 2.6 | 63.2 | 3.97 | 4 | Missed. The worst intervals were in the last 40 s |

In both, the causal path has the late peaks of about 20 ms too, so they are not the WAL's stalls. Merges, which a search never reaches, are the suspect. That was not verified.

The small shape, for 15 s and so without a checkpoint:

| Cores | Causal; strong p99, ms | CPU, µs/operation | Packets |
|---|---|---|---|
| 10 | 0.31; 1.4 | 105.8 | 5.30 |
| 5 | 0.43; 1.6 | 114.6 | 5.29 |

`compare_peers.py --shapes fan-in --shards 40 --threads 20`, one search on 8 cores with runs of 4 s:

| Operations/s | Asynchronous Valkey, causal p99 in ms | `3fa47af`, causal; strong |
|---|---|---|
| 42,000 | **0.97** | |
| 50,000 | 1.18 | 0.92; 4.6 |
| 59,500 | | **0.63; 2.5** |
| 70,800 | | 2.1; 7.7 |
| 100,000 | 1.76 | 1.31; 4.7 |

The p99s do not rise steadily with the rate, and [earlier runs](peer-comparison.md) found the two equal. So this search does not show that the release is ahead.

## The demo's strong p99 of 233 ms

One run of `make demo` on 0.3.3 showed that beside a failover of 55 ms. **It did not recur, so its cause is inferred.** These runs have the demo's load for 32 cores, 192,000 operations/s:

| Machine | Causal; strong p99, ms | Failover, ms | Intervals of 100 ms with a high strong p99 |
|---|---|---|---|
| Idle, disk | 0.66; 4.2 and 0.74; 3.8 | 39 and 51 | Above 12 ms: only the failover's |
| Idle, disk with 2 GB of dirty pages, as after a build | 1.1; 8.8 | 61 | Not recorded |
| Busy, 12 cores, disk | 1.9; 10 and 2.2; 15 | 77 and 80 | Above 30 ms: the failover's, and one and three of about 50 ms with a causal p99 of 1 to 3 ms |
| Busy, 12 cores, tmpfs | 3.3; 4.2 | 41 | Above 30 ms: only the failover's |

- The failover cannot be the cause. It delays a fifth of the shards for 55 ms of 15 s, which is under 0.2% of the strong requests, and in every run it shows in one interval.
- A p99 of 233 ms needs all strong requests to stop for about 0.4 s. Pauses that spare the causal path appeared only on the disk, which all five nodes share, so no replica can commit in place of another.
- The guess that the build's dirty pages cause such a stall was not confirmed: they doubled the p99, in one run.

The demo still starts directly after its load, since a rest would more than double its duration. Its last line now names the shared disk.
