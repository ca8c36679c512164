# A client that crashes in a slow transaction keeps its locks for 20 s

A known cost of [rule T10](slow-read-never-commits.md) in 0.3.1, which a model's review found missing from the guarantees.

**Symptom.** Writes to the transaction's records wait for up to 20 s, instead of two `lock_timeout` periods.

**Cause.** One message deferred the cancellation for the whole expected duration of the attempt.

**Fix.** The client renews the deferral every 100 ms, and the leader drops it after a `lock_timeout` without a renewal. Bytes of an incomplete frame count as one, since on a slow link the renewals wait behind a large part.

**Rejected.** Ending the deferral with its connection: a machine that loses power closes none.

**Cost.** Ten small messages per second of a slow attempt, and an added field. A client that pauses for longer than `lock_timeout` loses its attempt. Clients of 0.3.1 do not renew, so they keep the 20 s.

**Tests.** `DeferredLockScenario`, which fails under the mutation `T10_deferral_outlasts_client`, and `CancellationDeferralsTest`.
