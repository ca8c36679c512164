# `changes --since` omitted writes that had early times

**Found by** a model-labelled tester, with `suspended_replica_hides_changes.py` and `unconfirmed_clock_hides_changes.py`.

**Symptom.** The command listed none of the writes, with exit status 0, at a replica that had caught up after a suspension, and at a lone node that had booted with a clock an hour behind.

**Cause.** A WAL batch had the node's steady time, which a clock quorum or an operator corrected only later.

**Fix (Y4).** A forward step of more than 150 ms creates a [correction](../../protocol/time-corrections.md) of all times since the last confirmed one. The next batch and each checkpoint store the corrections.
While a node does not know the time, a search selects every write since it last did. A run that ended without ever knowing it is corrected to the next known time.

**Cost.** A WAL record type and a field of the node metadata, in data format 8. Writes of up to two heartbeat intervals before a suspension get its end as their time.

**Not covered.** A search at a suspended node before it hears its peers, and any restart before the correction is stored; see the [open bugs](open-after-time-corrections.md).

**Tests.** `HistoryScenario.SelectsByTimeAtReplicaThatWasSuspendedAlsoAfterRestart`, `SingleNodeClockTest.CorrectsHistoryTimes*`, and the second script, which CI runs.
