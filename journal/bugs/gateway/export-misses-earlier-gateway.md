# A token of `SESSION EXPORT` does not cover the commands on another gateway

Found by a model-labelled review of version 0.3.0.

**How it showed.** A client used one gateway after a failover, and exported on another that had been idle since before it. The token had epoch 1 instead of 2.
A deposed leader admits that epoch, so a native client that imports the token can read stale data from it. The test compares the epochs; the stale read itself follows from rule E2.

**Cause.** The token held the highest epoch that the exporting gateway had seen. A client library reconnects silently, and a load balancer may choose another gateway.

**Fix.** The gateway first reads every shard strongly. Each reply carries the epoch of the present leader's election, which exceeds all that earlier leaders have confirmed.
Directly after a successful `SESSION REQUIRE`, the client has shown that the connection is the same, and the reads are omitted.

**Rejected.** Skipping an unavailable shard: its last leader may have acknowledged the client's write, and only a majority of its replicas knows that epoch.

**Cost.** One strong read per shard. Without `SESSION REQUIRE`, the export gets `TRYAGAIN` while any shard is unavailable.

**Later.** The replies to [fences](../../protocol/fences.md) carry the epochs. The reads remain only below cluster version 4.

**Tests.** `tests/gateway/test_session_export.py`.
