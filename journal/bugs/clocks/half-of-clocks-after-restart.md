# Half of the clocks could expire records early after a restart

**Found by** reading, as the cost of [an earlier fix](zone-with-half-of-machines.md). It has no script.

**Symptom.** If half of the machines were down, and the others restarted with equally wrong wall clocks, they took those for the cluster time.

**Fix.** Half of the clocks are a quorum only for a node whose time a majority has confirmed since its start. Their wall clocks cannot move that time, so only equally wrong monotonic clocks remain, without a restart.

**Cost.** While half are down, a restarted node hands its shards over. If all have restarted, requests that depend on the time fail until a majority runs or the others are drained.

**Test.** `HalfOfClocksTest.AreNoQuorumForNodeThatNoMajorityHasConfirmed`.
