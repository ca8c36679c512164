# The close after a failed write drops a `WATCH`, and an update is lost

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/closed_connection_drops_watch.py` shows it.

**Promise.** `EXEC` replies null if a watched record was written, and client libraries reconnect by themselves after a failed write (docs/gateway.md).

**How it showed.** A write of an ioredis client failed during a pause of a node. The gateway then answered `WATCH` with `OK`, and closed the connection 250 ms after the next read.
ioredis reconnected silently, and its block overwrote another client's increment. Without the pause, `EXEC` replied null.

**Cause.** `Connection::close_if_interrupted` (src/gateway/connection.cc:205) waits for an open block, but not for watched keys, and `WATCH` succeeds on a connection that will be closed.
ioredis forgets a `WATCH` at any reconnection, but this one needs no fault of the gateway or of its connection.

**Fix.** The gateway does not close a connection that watches a key. Its `EXEC` gets `ABORTED`, and the close follows. Closing at the next refused write would be unsafe on a connection that several tasks share.

**Cost.** A client that abandons a `WATCH` without `UNWATCH` has its writes refused until its next `EXEC`, or until it reconnects.

**Test.** `test_connection_is_not_closed_between_watch_and_exec` in `tests/gateway/test_interrupted_pipeline.py`.
