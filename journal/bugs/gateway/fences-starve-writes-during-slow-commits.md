# Overlapping flushes starved a gateway's writes while commits were slow

**Found by** a model-labelled tester, by reading. No release has [fences](../../protocol/fences.md).

**Symptom.** With WAL writes of 300 ms and a fence request every 50 ms, a simulated causal write was refused 16 times in 5 s, and never ran. On real nodes with writes of 350 ms and six loops of `WAIT`,
8 of 28 writes got `INDETERMINATE`, and none of 47 without those loops. Such errors cause more flushes.

**Cause.** The interval of 250 ms began when a fence was appended, but clients learn its index only at its commit. By then the leader had the next one, and refused the repeat too.

**Fix.** The interval begins at the commit (R11). Every client then has 250 ms in which no fence is pending.

**Rejected.** Telling a client the index of a pending fence: a failover could replace that entry, and a later fence could get a lower index, which the client's attempts would pass.

**Cost.** A flush can wait for two commits instead of one.

**Test.** `FenceScenario.ContinuousFencesLetWriteCompleteIfCommitTakesLongerThanTheirInterval` (mutation `R11_interval_precedes_commit`).
