# `changes --since` skips writes, or reports a false gap, after a snapshot

Found by a model's review of version 0.3.0, and reproduced in the simulator.

**Symptoms.** A former leader with uncommitted entries gets a snapshot, and leads again. `changes --since` then omits writes, with no gap. With a rebuilt leader it instead reports a gap, although the followers have every write since that time.

**Causes.** A replica turns the time into the last index that its log had then. The snapshot had replaced the entries before that index by later writes.
And a replica whose history did not reach the time answered with index 1, for which the command then asked the others.

**Fix.** A replica trusts that index only in the same generation of its store. After a gap, the command asks the other replicas for the time, and it prints no gap that ends before that time.

**Cost.** None.

**Test.** `SelectsByTimeAtReplicaWhosePendingEntriesSnapshotReplaced` and `ReportsNoGapIfFollowersReachStartTime` in `HistoryScenario`.
