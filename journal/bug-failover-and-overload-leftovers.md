# Failovers onto cold nodes, hidden overload, bursts of handshakes and four unexplained stalls

Found by model-labelled checks of release 0.2.0. This file records where each part stands.

| Part | State |
|---|---|
| A restarted, cold node wins all shards of its neighbor; returning leaderships fail requests; one node keeps all shards after pauses; a node that is short of CPU keeps leading | Fixed in 0.3.0 by [one rule for leaders](leader-placement.md). Tests: `PlacementScenario` and `RepeatedPauseScenario`. A successor that has had no time to warm still wins its share |
| `status` is healthy while 40% of requests are refused | Fixed in 0.3.0: it says `OVERLOADED`. Test: the fault scenario `saturated_loops` |
| `status` calls a serving node down | [Fixed](bug-status-reports-slow-node-as-down.md) |
| TLS connections time out in a burst | [Fixed](bug-tls-handshakes-time-out-in-burst.md) |
| Four stalls | None recurred on 0.3.1; see below |

## The four stalls on 0.3.1

The first three come from [independent-check.md](independent-check.md), and the last from [special-loads.md](special-loads.md). Their drivers are not in the repository.
These runs used four cores of a machine with a load average above 100, at lower rates than the originals, so they do not prove that a cause is gone.
A preloaded library measured the wall and CPU time of each iteration of the event loop.

| Stall | Run | Result | Likely reason, not confirmed |
|---|---|---|---|
| A generator thread completed nothing for 4.6 s on shards that served | `total_crash` and `network_faults` with seed 91540, 60 s each, beside the main job at 20,000 operations/s | Both passed. The longest outages, which include the faults, were 2.9 and 5.3 s. Threads were not measured singly | Replies were dropped in that interval, and a client's timeout for a silent connection doubles from 2 s after each one that it closes |
| A node missed its heartbeats with 300 clients of 1 MB | Five nodes of 1 GiB; 300 clients write to 48 records and read 1 MB, for 25 s. In two more runs they also write 1 MB | No link went down. With the large writes, iterations took up to 278 ms of CPU and 1.7 s in all. Stack samples showed copies spread over sockets, the log and the WAL, and no single cause | Such an iteration on a starved core |
| Links fail between running nodes after a total power loss | Four reboots of all five nodes, each after two had been paused for 4 s, at 30,000 operations/s | No link went down. The longest iteration took 71 ms, with at most 13 ms of CPU | The limit on [resumed waiters](recovery-after-power-loss.md) per iteration, and the fix of the sixth check's first finding |
| Iterations of 165 ms in a mass expiry | `mass_expiry.toml` on one node with `checkpoint_interval = "4s"`, at 30,000 operations/s for 40 s, in which 340,000 records expired | No iteration took 15 ms | Unknown. The record store has been replaced since |
