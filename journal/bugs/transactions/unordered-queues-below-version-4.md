# During an upgrade, transactions on several hot records deadlocked

Found by a model-labelled tester of the lock order.

**Symptom.** 24 threads changed 6 of 30 records per transaction, on three nodes of 0.3.3, while one more changed 60 records. In 3 s it completed 5 transactions with the new client, and the slowest took 1.29 s of its 2 s. With the old client: 44, and 0.14 s.

**Cause.** The client sends all prepares after the first at once, since wounds end their deadlocks (T7). Below cluster version 4 it has no start times, so only the limit of the wait did, which doubles with each retry.

**Fix.** Without a start time, the queued prepares go one after the other in the order of the shards and have no limit, as in 0.3.3. The new client then completed 58, and the slowest took 0.11 s; the old one 55 and 0.12 s.

**Test.** `QueuesForSeveralRecordsWithoutDeadlockBelowClusterVersion4`.

**At version 4,** it was slower too. With 24 threads on a busy machine, one run of 3 s each, 0.4.0 against 0.3.3 completed
2,073 against 3,411 transactions on 4 of 8 records, 1,926 against 2,750 on 6 of 30, 5,628 against 8,420 on 2 of 8, and 4,847 against 3,867 on 3 of 3. None failed. The cause was [deadlocks that no wound ended](missed-wounds.md).
