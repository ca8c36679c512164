# Two pauses of a node delay its later failover

Found by a model-labelled tester. In `tests/reproductions/two_pauses_delay_failover.py`, a failover on idle links takes 5.9 s instead of 0.5 s.

**Cause, by reading.** A node's first heartbeat after a pause can echo an old time, which its peers take for a queueing delay. If it is paused again before its next heartbeat, two such samples follow each other.
`PeerLinks::measure_round_trip` (src/node/peer_links.cc) takes them for a [severe congestion](brief-congestion-deposes-leader.md), and extends the link's timeouts for 15 s.

**Fix.** A silence of more than `failure_timeout` between two samples restarts the measurement.

**Cost.** None.

**Test.** `ElectionRuleScenario.LateHeartbeatsBetweenPausesLeaveNoTimeoutExtension`. A first scenario with real pauses passed without the fix, and was dropped.
