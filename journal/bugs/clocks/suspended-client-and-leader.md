# A causal write renewed an expired lock

**Found by** a model-labelled tester, with `suspended_client_and_leader_renew_expired_lock.py`. The manual admitted it.

**Symptom.** After a joint suspension of a client's and the leader's machines, a renewal succeeded 1.5 s after the lock's deadline.

**Cause.** X9 let the client's clock replace the round between nodes, and both clocks had stood still.

**Fix.** A causal write takes the round if a deadline of its records, or a time to live that it sets, is within 4 × `failure_timeout`, or 2 s if that is more. After a longer suspension the followers elect another leader, and the write is reported as lost.
A leader with fewer than three voters survives any suspension, so its writes always take the round. A round for every write was rejected, since it would double the latency of each renewal of a login.

**Cost.** One more round trip for those writes. Not measured.

**Not covered.** After the same double fault, a long time to live is short by the suspension, and a causal read can find an overdue record (`suspended_client_and_leader_read_expired_lock.py`). No margin protects reads, since a deposed leader answers them too. Followers that cannot elect another leader let it survive for longer.

**Tests.** `TimeAnchorScenario.RenewsNoExpiredRecordAfterSuspensionOfClientAndLeader` and `CountsShortTimeToLiveFromAfterSuspensionOfClientAndLeader`.
