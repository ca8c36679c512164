# A client with a late estimate of the time starved all other transactions

Found by a model-labelled tester of the lock order.

**Symptom.** In the simulator, twelve sessions of a client whose estimate of the cluster time was 5 s late kept two records busy. Another client's transaction on them timed out.

**Cause.** Locks go to the earliest start time (T7), and a client takes that from the last ShardInfo plus its monotonic clock. No ShardInfo follows while the leaders stay.
One that the client read late, or a suspension of its machine, so gave it precedence for good. A client that had connected before the nodes' clocks agreed had no estimate at all, and counted its start times from 1970.

**Fix.** When a part first waits with a start time that is more than 250 ms from the leader's time, the leader sends a ShardInfo. Without any cluster time, the client uses its wall clock.

| Option | Why not |
|---|---|
| The leader clamps the start time | Two leaders could then order two transactions differently, and both would wait without a limit |
| The time in every reply | Bytes on every request, for what only waits need |

**Cost.** One frame for each waiting part of a transaction that is older than 250 ms. The transactions that have started keep their times, so the first ones of a client that is ahead can still time out.

**Also.** A part without a start time got its rank from `latest_ms * 1000`, which is a signed overflow while the node has no time. It now gets the node's own time then. That was found by reading, and has no test.

**Tests.** `StartTimeScenario`.
