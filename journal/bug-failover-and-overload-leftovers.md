# Failovers onto cold nodes, hidden overload, bursts of handshakes and four unexplained stalls

Found by model-labelled checks of release 0.2.0. This file records where each part stands.

| Part | State |
|---|---|
| A restarted, cold node wins all shards of its neighbor; returning leaderships fail requests; one node keeps all shards after pauses; a node that is short of CPU keeps leading | Fixed in 0.3.0 by [one rule for leaders](leader-placement.md). Tests: `PlacementScenario` and `RepeatedPauseScenario`. A successor that has had no time to warm still wins its share |
| `status` is healthy while 40% of requests are refused | Fixed in 0.3.0: it says `OVERLOADED`. Test: the fault scenario `saturated_loops` |
| `status` calls a serving node down | [Fixed](bug-status-reports-slow-node-as-down.md) |
| TLS connections time out in a burst | Open. A handshake takes milliseconds of the event loop, so only more threads would raise the rate ([tls.md](tls.md)). `tests/reproductions/tls_handshakes_time_out_in_burst.py` is expected to fail |
| Loop stalls of 165 ms in a mass expiry | It did not recur in three later runs ([special-loads.md](special-loads.md)) |
| A generator thread completed nothing for 4.6 s; a node missed its heartbeats at a load average of 60; links failed after a total power loss | Each was seen beside other faults or load ([independent-check.md](independent-check.md)). No cause is known, no reproduction exists, and none was attempted now |
