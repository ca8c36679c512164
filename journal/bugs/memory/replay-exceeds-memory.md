# A failover's replay of writes with large results exceeds `memory_bytes`

Found by a model's reading of the code, while it fixed [other causes](node-exceeds-memory.md).

**How it showed.** In the simulator, 40 writes with results of 200 KiB made a backlog of 7.8 MiB under a limit of 1 MiB.
On real nodes of 512 MiB, 30 writes with results of 30 MiB took the nodes to 1,060 to 1,959 MiB, with several more elections.

**Cause.** A witness records a request of a few bytes that no leader has admitted. The next leader appended the entries of all such records at once, each with its result,
and kept all that their evaluations had loaded.

**Fix.** Beyond 1/64 of `max_pending_bytes`, the replay waits for the backlog as a strong write does. Its entries commit before the view, and a later leader skips them by their ids.
A large result takes one of the node's two evaluation permits. While the cache is a quarter above its limit, the replay unloads its records, except for their deadlines.
An unverified voter may count only once it has logged the view (V2), so with such a voter the replay stops waiting after 27 s without a commit.

**A second cause.** The new leader still reached 648 MiB (`tests/reproductions/retries_of_large_results_exceed_memory.py`). The client asked for the outcomes,
and each of eight load threads held two copies of a stored result. Values above 9 MiB are now read one at a time: 330 and 355 MiB.
The first guess, two entries in progress, was wrong: replaying one at a time changed nothing.

**Failed attempt.** The first version deadlocked if a leader inherited a full backlog, which commits only with an entry of its own term. The second scenario found that; 500 seeds did not.

**Rejected.** Skipping writes whose results exceed 128 KiB, which take the slow path since 0.3.1. The log does not say which release led the view, so that could lose a completed write.

**Cost.** Such a failover lasts until the replayed entries are replicated and the store has kept up. The shard serves nothing meanwhile: about 30 s in the case above, against 50 s before.

**Tests.** `LargeReplayScenario` and `StoreShapeTest.OnlyLoadsOfVeryLargeValuesWaitForEachOther`.
