# The gateway runs only 256 of the writes that have arrived on a closed connection

Found by a model-labelled tester of partitions.

**Symptom.** A client sent 1,000 `INCR` commands in 27 KB, and closed the connection once all bytes were acknowledged. Exactly 256 ran. After a half-close, all run.

**Cause.** At `max_queued_plan_count` the connection is paused, with the rest in its input buffer. The first reply causes a reset, for which `TcpStreams::handle_events` (src/net/tcp_streams.cc) fails the connection. `Connection::handle_close` (src/gateway/connection.cc) then runs only the translated plans.

**Test.** `tests/reproductions/close_drops_writes_beyond_queue_limit.py`.

**Fix.** That of [the same fault behind a block with `SELECT`](close-drops-writes-behind-select-block.md), whose test also sends 1,500 writes.
