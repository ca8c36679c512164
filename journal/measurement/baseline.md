# The baseline

Commit `80f7bee446f65f5c20cde43f2a7188e317624c20` is the last one before any speed work, and the
earliest on which the end-to-end conditions were checked. Later commits are timed against it with:

```sh
build/bin/tandemkv cluster start --data-directory /tmp/cluster --nodes 5 --shards 16
build/bin/tandemkv-bench --config /tmp/cluster/cluster.toml --workload bench/workloads/peak.toml \
    --rate 200000 --duration 60 --json
```

Its figures, from 23 cores of the 32-core machine, with 2 million sessions and fsync on. One node was
killed with SIGKILL after 20 s and restarted 3 s later. One run.

| | |
|---|---|
| Completed | 200,150 operations/s, 21,000 per server core-second (9.5 cores) |
| Causal p50 / p99 | 8.1 / 72 ms |
| Strong p50 / p99 | 34 / 270 ms |
| Longest outage | 546 ms |
| Lost causal writes | 15, all reported |
| Audit | Passed |
| Fast path, uncontended writes at 1,000/s (two separate runs) | 95.1%, 95.6% |

Its 374 tests and its demo script pass. The event loops were saturated at this rate, which explains the latency. See memory-latency.md.
