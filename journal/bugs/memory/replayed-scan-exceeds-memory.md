# A replayed request that scans a large record exceeds `memory_bytes`

Found by a model's reading of the code, after the fix for [replays of many requests](replay-exceeds-memory.md).

**How it showed.** Three nodes of 512 MiB held a list of 700 MiB. The leader was paused during a removal that compares every element, and its successor reached 770 MiB.

**Cause.** A replay unloaded records between requests, and not within one as a leader's turn does (U3).

**Fix.** While the cache is a quarter above its limit, a replayed request unloads its records after each eighth of the cache that it has loaded, provided that it has made progress: 258 MiB in the same run.
A record with an unwritten store batch cannot be unloaded, so the replay first waits for that batch.

**Rejected.** Waiting for the store without a limit, as a turn does. A turn delays one request, but a replay delays its whole shard. After 27 s it goes on and keeps what it loads, as it did before.

**Cost.** Such a failover can wait for one store batch.

**Tests.** `ReplayedScanScenario`, with the mutations `U3_replay_keeps_passed_cells`, `U3_replay_ignores_store` and `U3_replay_awaits_hung_store`.
