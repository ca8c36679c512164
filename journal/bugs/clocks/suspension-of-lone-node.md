# A lone node omitted a suspension from its time

**Found by** a model-labelled tester, with `restart_after_suspension_expires_records_early.py` and `suspended_lone_node_serves_expired_record.py`.

**Symptom.** After a suspension of 12 s, a strong read found a lock 11.8 s after its deadline. Records and idempotency keys that were written afterwards expired early at the next restart, so a keyed payment applied twice.

**Cause.** The running node took the suspension for a jump of the wall clock. Only the stored time for the next start included it.

**Fix (X1).** The steady time counts whatever the wall clock and the uptime have both counted, from the first request after the suspension on. The separate sum for the stored time is gone.
A node with peers does the same, and discards its samples, since the nodes of one machine are suspended together.

**Cost.** One reading of the uptime per update of the bounds. A request reads it only if the two cached clocks differ.

**Not covered.** If the kernel does not see the suspension, all three clocks stand still, and the later correction is a jump that a lone node ignores. `clock confirm` then shortens the deadlines that were set meanwhile. That is a wrong majority of clocks.

**Tests.** `SingleNodeClockTest.CountsSuspensionBeforeNextTickAndOnlyOnce`, `CountsNoJumpOfWallClockAsPartOfSuspension` and `NodeWithPeersTrustsNoSampleFromBeforeSuspension`.
