# The loss of a zone with half of the machines stopped all keyed writes

**Found by** a model-labelled tester, on real processes.

**Symptom.** Four machines were in the zones a, a, b and c. Without zone a, plain writes succeeded and every keyed write was unavailable. Release 0.2.0 had served them.

**Cause.** The clock quorum was a majority of the machines.

**Fix.** Exactly half of the clocks are more than any minority, so one of them is correct. They are a quorum once a node has heard no majority for a second.
Half may still be wrong together, so they do not count if they are in one zone, and they cannot move a steady time that a majority has confirmed. One of two clocks is no quorum.

A leader that had no clock quorum also kept its shards, although another replica had one. Heartbeats now say whether the sender has a quorum, and such a leader becomes unfit.

**No fix** exists for a zone with most machines. The others are a minority, and cannot tell its loss from a partition while their own clocks are wrong. `configure` warns of that layout.

**Rejected.** Half as the quorum at all times: two wrong clocks of four would decide whenever they heard each other first.

**Cost.** One byte per heartbeat. If half of the clocks are wrong and in several zones, and the other half is down, restarted nodes can expire records early; they refused before.

**Tests.** `HalfOfClocksTest`, `ExpiryScenario.KeepsDeadlinesWhileHalfOfNodesAreDown`, `ExpiryScenario.LeaderWithoutClockQuorumHandsOver` and `ConfigureTest.WarnsIfOneZoneHasMajorityOfClocks`.
