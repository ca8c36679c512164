# A blocked pop outlives its closed connection, and takes later elements

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/blocked_pop_of_closed_connection_takes_element.py` shows it.

**Promise.** Lists are the same as in Redis (docs/redis-migration.md), where a blocked pop ends with its connection.

**How it showed.** A connection sent `BLPOP jobs 0` and 300 more commands, and closed. Of three jobs that were pushed 3 s later, it popped one, or all if those commands were `BLPOP`. With 100 commands, and in Redis, all remained.

**Cause.** A full queue pauses the input (src/gateway/connection.cc:81), and `TcpStreams` does not notice the close of a paused connection. `abandon_procedure` therefore never runs.

Open.
