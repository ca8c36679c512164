# A suspended machine ran requests at the time before its suspension

**Found by** model-labelled testers of release 0.2.0, on real processes.

**Symptom.** A leader whose clocks had stood still for 12 s served expired records, and wrote idempotency keys that had already expired, so a purchase applied twice.
A suspended witness did the same through a replay. Without any clock fault, a replay returned a time to live of 1,300 ms for a record that had been given 1,000 ms.

**Cause.** A node aged its peers' samples by its own monotonic clock, which cannot show its own standstill. A replay ran at a witness's time, which with three replicas is one clock.

**Fix.** A request that depends on the time waits until a majority of clocks has been read after its arrival (X7). Witnesses read no clock, so such a write is never fast and never replayed (X5).

| Rejected | Reason |
|---|---|
| Ask the peers only if the client's clock is ahead ([first attempt](../../protocol/cluster-time.md#suspensions-and-stalls)) | It passed the testers' scripts, but not if the client or gateway runs on the suspended machine, or is of 0.2.0. It also left the impossible time to live |
| Ask only near a deadline | A suspension has no bound |
| Bounds from the first answers alone | One peer whose clock is slightly ahead would move them. So all samples give the bounds, and the new ones only confirm them |
| Only that | A model-labelled tester stopped all keyed writes with one slow follower, whose old sample kept the bound 40 ms below the other's clock. Prompt peers now raise it by up to 500 ms |
| Witnesses confirm their time too | It saves one round trip of three, for a round of heartbeats from every replica |

**Cost.** In `tandemkv-latency-model`, with a round trip of 1 ms, syncs of 0.2 ms and 200 actions per second:

| Workload | p50 before, ms | After | Frames before | After |
|---|---|---|---|---|
| `strong`, no deadline | 1.28 | 1.28 | 26 | 26 |
| `keyed_with_tag` | 1.28 | 3.31 | 26 | 25 |
| `keyed` | 1.28 | 3.32 | 68 | 76 |
| `keyed_trade` | 1.28 | 3.32 | 92 | 102 |

A read or causal write of a record with a deadline takes one more round trip. Heartbeats have two sequence numbers, and requests no longer carry the client's time.
Peers of 0.2.0 repeat no sequence number, and count by their estimate of this node's clock, as in that release.

**Tests.** `ExpiryScenario.HidesExpiredRecordWhenClientWasSuspendedWithLeader` (mutation `X7_skip_confirmation`), `DoesNotReplayWriteAtTimeOfSuspendedWitness`
(`X5_witness_stamps_own_clock`) and `ReadsTimeToLiveAtPresentTimeAfterFailover`. The scenarios that required the fast path for such writes now require that they wait for the commit.
