# The store of an interrupted first start overwrites the real WAL

Suspected by a model-labelled tester, and reproduced in the simulator.

**How it showed.** A node starts before its volumes are mounted, and is killed before its first checkpoint. Then only the real `wal/` is mounted. The node began a new log there, whose first checkpoint recycles the real segments.

**Cause.** A store without a cursor accepted any segments, since its own first start could have left them.

**Fix.** A new node stores a cursor before it writes its first record. Without a cursor, a WAL that has records is therefore not its own, and the start is refused.

**Cost.** A directory whose very first start, by an earlier release, was killed in that window must be emptied.

**Test.** `WrongFilesScenario.StoreOfInterruptedFirstStartRefusesOtherWal`.
