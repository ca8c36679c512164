# An indeterminate write blocks its connection's writes to all shards

Found by a model-labelled tester of the gateway. `tests/reproductions/indeterminate_write_blocks_writes_to_healthy_shard.py` shows it.

**How it showed.** A write got `INDETERMINATE` when its shard lost its majority. The connection then refused writes to healthy shards until that shard returned. It stayed open, so no pool replaced it.

**Cause.** The gateway closed the connection of a failed write only after that write was resolved, so that `SESSION FLUSH` after a silent reconnection was still true.

**Why the connection cannot accept the write.** Its commands take effect in order, and none behind a failed write. The indeterminate write can take effect when its shard returns, which is after
any write that runs now. The gateway also cannot tell a new write from the rest of a slow pipeline. Only a new connection has neither promise.

**Fix.** The gateway closes the connection once it has refused a later write. `UnresolvedWrites` keeps the write's session and footprint. The connections that the same host opens [after its timeout](flush-misses-write-after-client-reconnects.md), of which one is the
library's reconnection, inherit it: their `SESSION FLUSH` and their conflicting commands wait for its resolution. So a repeat of `SET` is not overwritten by the first.
The same rule replaces the second session for reads, which did not cover `WATCH`, scripts or the writes of scripts. That session was never closed, which leaked nothing, since an idle session has no state.

**Rejected.**

| Idea | Flaw |
|---|---|
| Close without inheritance | `SESSION FLUSH` on the reconnection succeeds while the write can still take effect |
| Close an idle connection too | A client that only waits for the outcome could reconnect to another gateway |
| Inherit the wait for whole shards | An indeterminate transaction would block its healthy shards for all new connections |

**Cost.** Until the write is resolved, `SESSION FLUSH`, `SESSION EXPORT` and `WAIT` get `TRYAGAIN` on all new connections of that host. A reconnection to another gateway inherits nothing, as after any connection error.

**Left.** A connection that has abandoned a `WATCH` is [not closed](closed-connection-drops-watch.md). The gateway cannot tell it from one whose `EXEC` is still to come, and that would lose an update.

**Test.** `test_connection_with_an_indeterminate_write_is_closed_for_its_next_write` in `tests/gateway/test_interrupted_pipeline.py`.
