# Concurrent slow transactions take all deferrals of a shard

Found by a model's reading of the code.

**How it showed.** In the simulator, a distant client sent 2,000 strong reads of two shards at once, each of which outlasted `lock_timeout`, and 1,070 failed. 1,000 still succeeded. It was not run on real nodes.

**Cause.** A leader kept at most 256 deferred cancellations (T10), each until 500 ms after its last renewal. T4 cancelled every attempt of the other transactions.

**Fix.** A shard keeps as many deferrals as it may have waiting requests: 8,192 with a `memory_bytes` of 512 MiB, and 65,536 with the default.

**Cost.** About 100 bytes per deferral, which no memory pool counts. A client since 0.3.2 must renew each one twice a second, so the rate of requests that a node can read also bounds their number.

**Test.** `DeferredLockScenario.ThousandsOfConcurrentSlowReadsSucceed`, which fails under the mutation `T10_keep_few_deferrals`.
