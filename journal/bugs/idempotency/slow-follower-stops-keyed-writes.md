# One slow follower stops keyed writes if the other clocks differ

**Found by** a model-labelled tester, on real processes.

**Symptom.** One of three nodes had a link with a delay of 3 s, and the clocks of the other two differed by 40 ms. Plain writes took 5 ms, and every keyed write timed out.

**Cause.** The slow peer's sample keeps the upper bound of the cluster time below the other peer's clock. `ClusterClock::is_time_confirmed` therefore never counts that peer, and waits for the slow one.

**Fix.** The old sample of a slow peer no longer holds the upper bound below the clocks that have answered.

**Tests.** `ClusterClockTest`, and `tests/reproductions/slow_follower_stops_keyed_writes.py`.
