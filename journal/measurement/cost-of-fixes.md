# What the fixes cost the main job

## After 0.4.0

These runs compare `a6db2276` with `0d8cc671`, on an otherwise idle VM with 32 cores (AMD EPYC) and one disk, without `make optimized`. The later commit has checksums of causal writes, the rule for empty records, the retry budget, client ids that last, and the faster append to the log.
It lacks the later fixes of clocks, additions and terms. The commits alternated three times, the release first:

```sh
bench/scripts/reference_run.py --shape dense --server-cores 6 --rate 108000 --duration 60 \
    --rest-seconds 10 --workload bench/workloads/peak_recipes.toml
```

| Pair | Commit | CPU, µs per operation | Packets | Causal p50 / p99, µs | Strong p50 / p99, µs | Conflict-free fast path | Stolen cores | Limits |
|---|---|---|---|---|---|---|---|---|
| 1 | `a6db2276` | 46.57 | 2.95 | 139 / 1,215 | 1,471 / 6,847 | 96.3% | 0.05 | Missed |
| | `0d8cc671` | 45.39 | 2.94 | 133 / 647 | 1,423 / 3,775 | 97.0% | 0.06 | Held |
| 2 | `a6db2276` | 46.23 | 2.96 | 143 / 1,119 | 1,519 / 5,567 | 95.1% | 0.15 | Missed |
| | `0d8cc671` | 45.52 | 2.95 | 139 / 959 | 1,487 / 4,863 | 95.8% | 0.13 | Held |
| 3 | `a6db2276` | 44.69 | 2.93 | 112 / 527 | 1,343 / 2,911 | 98.1% | 0.00 | Held |
| | `0d8cc671` | 44.84 | 2.93 | 120 / 511 | 1,359 / 2,783 | 98.4% | 0.01 | Held |

No operation failed, and every audit passed. The CPU times differ by less than the release's runs do, so no cost shows. Keyed purchases and trades took the fast path in 94.6 to 98.4% of the cases, against 94.1 to 98.1%.
The runs are shorter than the method's 3 minutes, and no change was timed alone.

## After 0.3.3

The fixes after release 0.3.3 (`3fa47af`) add checksums to entries and requests, and fences, and the build became a unity build. These are all runs that compare that release with `0b962bcc`, on an idle 32-core VM
(AMD EPYC, one virtual disk with ext4). Each commit has its own generator. The release lacks `peak_recipes.toml`, so it got a copy. The commits alternated three times, the release first:

```sh
# Once in each checkout.
scripts/install-packages build
cmake -S . -B build -G Ninja --log-level=WARNING -DTANDEMKV_BUILD_TESTS=OFF
ninja -C build -j 32 tandemkv tandemkv-bench

# In each turn.
for w in peak peak_recipes; do
  python3 -B bench/scripts/reference_run.py --shape dense --rate 90000 --server-cores 10 \
    --duration 70 --workload bench/workloads/$w.toml
  sync
done
```

**The runs are shorter than the method's 3 minutes, and start directly after the bulk load**, without a rest for the disk. None has a control, and none was repeated on tmpfs.
In every run, all offered operations completed, none failed, the full audit passed, and each node finished at least two checkpoints. The builds took 110 s and 50 s.

Latencies are p50 / p99 in µs. CPU time (µs), packets and bytes are per operation. Rows are in the order of the runs.

| Pair | Commit | Workload | CPU; the loops' | Packets | Causal | Strong | Fast path | Disk bytes; the WAL's | Syncs/s; their p99, µs | Generator delay p99, µs | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `3fa47af` | `peak` | 50.32; 42.72 | 3.80 | 155 / 967 | 1,423 / 3,615 | 79.7% | 2,080; 886 | 5,208; 1,280 | 90 | 0.00 |
| | | `peak_recipes` | 59.70; 51.72 | 5.01 | 287 / 1,999 | 2,847 / 8,831 | 0.0% | 2,257; 1,003 | 4,549; 2,048 | 104 | 0.00 |
| | `0b962bcc` | `peak` | 50.92; 43.23 | 3.80 | 163 / 959 | 1,423 / 3,615 | 79.8% | 2,099; 902 | 5,217; 1,280 | 95 | 0.00 |
| | | `peak_recipes` | 58.81; 51.11 | 5.11 | 235 / 1,727 | 2,527 / 7,871 | 0.0% | 2,255; 1,006 | 4,925; 1,920 | 93 | 0.00 |
| 2 | `3fa47af` | `peak` | 50.61; 42.83 | 3.80 | 155 / 839 | 1,391 / 3,231 | 79.9% | 2,079; 888 | 5,268; 1,280 | 89 | 0.01 |
| | | `peak_recipes` | 59.71; 52.06 | 4.90 | 339 / 3,007 | 3,071 / 13,055 | 0.0% | 2,261; 996 | 4,281; 3,072 | 153 | 0.11 |
| | `0b962bcc` | `peak` | 53.70; 46.25 | 3.80 | 267 / 4,927 | 1,887 / 14,335 | 78.0% | 2,029; 858 | 4,019; 3,584 | 759 | 0.55 |
| | | `peak_recipes` | 59.48; 52.19 | 4.43 | 847 / 7,999 | 6,783 / 32,511 | 0.0% | 2,197; 951 | 2,657; 7,168 | 1,071 | 0.99 |
| 3 | `3fa47af` | `peak` | 53.37; 45.30 | 3.80 | 207 / 1,231 | 1,599 / 4,415 | 79.7% | 2,065; 872 | 4,820; 1,536 | 117 | 0.02 |
| | | `peak_recipes` | 60.60; 52.71 | 4.68 | 503 / 3,807 | 4,095 / 14,847 | 0.0% | 2,255; 986 | 3,926; 3,328 | 141 | 0.02 |
| | `0b962bcc` | `peak` | 53.73; 45.82 | 3.80 | 215 / 1,679 | 1,631 / 5,375 | 79.5% | 2,072; 886 | 4,787; 1,664 | 122 | 0.02 |
| | | `peak_recipes` | 58.05; 50.26 | 5.31 | 167 / 1,823 | 1,983 / 8,831 | 0.0% | 2,325; 1,044 | 6,152; 2,048 | 79 | 0.00 |

| Change of CPU time per operation | Pair 1 | Pair 2 | Pair 3 | Medians | Worst runs |
|---|---|---|---|---|---|
| `peak` | +1.2% | +6.1% | +0.7% | +6.1% | +0.7% |
| `peak_recipes` | -1.5% | -0.4% | -4.2% | -1.5% | -1.8% |

- With `peak`, the release keeps the limits (a causal p99 of 1 ms and a strong p99 of 5 ms) in two runs of three, and `0b962bcc` in one. The third pair had equal stolen time, and the new commit's p99s were 36% and 22% higher.
  The first pair's were equal. Three pairs cannot tell whether the tail has grown.
- With `peak_recipes`, no run keeps them, and neither commit uses the fast path. The five loops take 50 to 53 µs of the 55.6 µs that five cores have per operation, so CPU time says little about capacity there.
- The WAL grew by 14 to 16 bytes per operation of `peak` in pairs 1 and 3.

### The 6% between the medians

Both medians of `peak` are the runs of pair 2, in which the host stole 0.55 cores from the new commit and 0.01 from the release. The release's own runs also differ by 6%.

A profile looked for a cause in the code: `perf record -e cpu-clock -F 3000` of all nodes for 10 s, in runs of 16 s with `--shape dense --server-cores 3 --threads 1 --rate 15000 --sessions=30000 --set=client_count=300`.
That VM was busy with other work, and the load is smaller, so only the shares are comparable. The commits alternated.

| | `3fa47af` | `0b962bcc` |
|---|---|---|
| CPU per operation, µs | 107.3; 93.6 | 97.4; 92.6 |
| Samples in the kernel | 67.4%; 70.0% | 68.3%; 69.2% |
| Samples in the `tandemkv` executable | 26.9%; 25.1% | 26.3%; 25.7% |
| Samples in xxHash, the checksum functions and `is_entry_intact` | 0.28%; 0.36% | 0.80%; 0.75% |

The checksums add about 0.5% of the samples, which fits pairs 1 and 3. In `perf diff` of the second pair of profiles, no function's share grew by more than 0.2 percentage points. Nothing in the profiles accounts for 6%.

## From `7050c8d` to 0.3.2

[The main job](performance-0.3.md#the-main-job), which uses no idempotency keys, on commit `7050c8d` and on release 0.3.2 (`39726bf`). Three alternating runs of each, on an otherwise idle VM:

```sh
bench/scripts/reference_run.py --server-cores 8 --rate 200000 --duration 60
```

| | `7050c8d` | `39726bf` |
|---|---|---|
| Server CPU per operation, µs | 23.1; 24.5; 24.4 | 22.7; 24.7; 25.0 |
| Causal p50, ms | 0.27; 0.32; 0.34 | 0.28; 0.44; 0.30 |
| Causal p99, ms | 0.59; 2.1; 3.0 | 0.66; **231**; 0.83 |
| Strong p50, ms | 1.5; 2.2; 2.8 | 1.6; 6.8; 1.9 |
| Strong p99, ms | 39; 26; 22 | 25; **2,015**; 24 |
| Failed operations of 12 million | 0; 0; 0 | 0; **57,162**; 0 |
| WAL syncs per second | 4,870; 3,414; 2,988 | 4,105; 1,564; 3,650 |
| Cores that the host stole | 0; 0.39; 0.82 | 0; 0.87; 0.02 |

The difference in CPU time is smaller than that between runs. Every audit passed, and no run kept the limits of the [targets](performance-0.3.md#targets).
The run with failures had the most stolen time and the fewest syncs. It had no control, so it does not show that the host caused them.
