# Reads of changed records exceed `memory_bytes` while the store stalls

Found by a model's reading of the code, while it fixed [other causes](node-exceeds-memory.md).

**How it showed.** In the simulator, reads of each field of a record of 12.5 MiB overfilled a cache of 1 MiB, after one small write and with a stalled store.

**Cause.** A record cannot shrink until the store has written its changes, and nothing held back the loads into it. Only a forward scan of one large record waited.

**Fix.** While the cache is a quarter above its limit, a request that needs a load and uses a record with unstored changes waits, without pins, and tries again at each tick.
A sliced evaluation waits for the record's store batch. Requests on other records proceed: refusing all loads had [lengthened outages](../../storage/large-read-memory.md#under-faults).

**Cost.** Such a request can time out if the stall lasts.

**Tests.** `StalledStoreScenario`.
