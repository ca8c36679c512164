# A blocked pop outlives its closed connection, and takes later elements

Found by a model-labelled tester in version 0.3.0.

**Promise.** Lists are the same as in Redis (docs/redis-migration.md), where a blocked pop ends with its connection.

**How it showed.** A connection sent `BLPOP jobs 0` and 300 more commands, and closed. Of three jobs that were pushed 3 s later, it popped one, or all if those commands were `BLPOP`. With 100 commands, and in Redis, all remained.

**Cause.** A full queue pauses the input (src/gateway/connection.cc:81), and `TcpStreams` does not notice the close of a paused connection. `abandon_procedure` therefore never runs.

**Fix.** Before a woken pop takes an element, the gateway asks the kernel whether an unread connection has been closed. A FIN can wait behind a full receive window,
so more than 16 KiB of unread input counts as a possible close. The pop then gets `TRYAGAIN`, which aborts the commands behind it.

**Cost.** A live client that queues 256 commands and 16 KiB more behind a pop that has to wait gets that error too.

**Test.** `test_closed_connection_that_is_not_being_read_takes_no_element` in `tests/gateway/test_lists.py`.
