# Two long pauses of a node delay a later failover

Found by a model-labelled tester. In `tests/reproductions/two_long_pauses_delay_failover.py`, a node is paused twice for 3 s, with 10 ms between. The failover after its next silent failure takes 5.9 s instead of 0.5 s. Version 0.3.0 does the same.

**Cause, by reading.** The [fix for short pauses](two-pauses-delay-failover.md) restarts only `severe_congestion_start_time` after a silence. `congestion_start_time` in `PeerLinks::measure_round_trip` (src/node/peer_links.cc) still spans the pause,
so two delayed samples that are more than 2.7 s apart count as a lasting congestion, which extends the link's timeouts for 15 s.

**Fix.** A congestion's duration counts at most `failure_timeout` for each sample.

**Rejected.** Restarting `congestion_start_time` after a silence. A real overload has such silences too, and the limit of its extension grows from that time.

**Cost.** A congestion with long silences takes more samples to count as lasting. Seven or more pauses in direct succession can still count as one.

**Test.** `ElectionRuleScenario.LateHeartbeatsBetweenPausesLeaveNoTimeoutExtension`. It filters heartbeats, since a paused simulated node reads all of its input before it sends one.
