# Failovers onto cold nodes, hidden overload, bursts of handshakes and four unexplained stalls

Found by model-labelled checks of release 0.2.0. This file records where each part stands.

| Part | State |
|---|---|
| A restarted, cold node wins all shards of its neighbor; returning leaderships fail requests; one node keeps all shards after pauses; a node that is short of CPU keeps leading | Fixed in 0.3.0 by [one rule for leaders](../../network/leader-placement.md). Tests: `PlacementScenario` and `RepeatedPauseScenario`. A successor that has had no time to warm [still wins its share](cold-successor-refuses-requests.md) |
| `status` is healthy while 40% of requests are refused | Fixed in 0.3.0: it says `OVERLOADED`. Test: the fault scenario `saturated_loops` |
| `status` calls a serving node down | [Fixed](../operations/status-reports-slow-node-as-down.md) |
| TLS connections time out in a burst | [Fixed](../operations/tls-handshakes-time-out-in-burst.md) |
| Four stalls | **Open.** None has recurred, but no cause is known; see below |

## The four stalls

The first three come from [independent-check.md](../../testing/independent-check.md), and the last from [special-loads.md](../../measurement/special-loads.md). Their drivers are not in the repository.
These runs of 0.3.1 used four cores of a machine with a load average above 100, at lower rates than the originals, so they do not prove that a cause is gone.
A preloaded library measured the wall and CPU time of each iteration of the event loop.

| Stall | Run | Result | Likely reason, not confirmed |
|---|---|---|---|
| A generator thread completed nothing for 4.6 s on shards that served | `total_crash` and `network_faults` with seed 91540, 60 s each, beside the main job at 20,000 operations/s | Both passed. The longest outages, which include the faults, were 2.9 and 5.3 s. Threads were not measured singly | Replies were dropped in that interval, and a client's timeout for a silent connection doubles from 2 s after each one that it closes |
| A node missed its heartbeats with 300 clients of 1 MB | Five nodes of 1 GiB; 300 clients write to 48 records and read 1 MB, for 25 s. In two more runs they also write 1 MB | No link went down. With the large writes, iterations took up to 278 ms of CPU and 1.7 s in all. Stack samples showed copies spread over sockets, the log and the WAL, and no single cause | Such an iteration on a starved core |
| Links fail between running nodes after a total power loss | Four reboots of all five nodes, each after two had been paused for 4 s, at 30,000 operations/s | No link went down. The longest iteration took 71 ms, with at most 13 ms of CPU | The limit on [resumed waiters](../../protocol/recovery-after-power-loss.md) per iteration, and the fix of the sixth check's first finding |
| Iterations of 165 ms in a mass expiry | `mass_expiry.toml` on one node with `checkpoint_interval = "4s"`, at 30,000 operations/s for 40 s, in which 340,000 records expired | No iteration took 15 ms | Unknown. The record store has been replaced since |

**Tests.** These scripts of `tests/reproductions/` run smaller forms of the workloads. They count as expected to fail, and may pass.
Each passed three of three runs of 0.3.3, on four cores of a machine with a load average of 45 to 110. So none has shown its stall.

| Script | Load | Asserts |
|---|---|---|
| `client_stalls_after_reboot_and_dropped_replies.py` | 2,000 strong writes/s of eight clients; a reboot of five nodes, then 1.1 s of dropped replies | No later request fails |
| `large_values_of_many_clients_fail_links.py` | 100 writes/s of 300 clients that each read 1 MB. That overloaded the three nodes | No link goes down |
| `links_fail_after_total_power_loss.py` | 5,000 operations/s; two of five nodes pause for 4 s, then all reboot | No link goes down |
| `mass_expiry_stalls_event_loop.py` | 3,500 operations/s while 150,000 records expire | No request fails, and no link goes down. A stall of 165 ms would pass, since no test asserts a speed |
