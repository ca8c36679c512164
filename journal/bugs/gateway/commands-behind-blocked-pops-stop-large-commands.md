# Commands behind blocked pops stop all large commands of a gateway

Found by a model-labelled tester. In its script, 30 connections each send a `SET` of 1 MiB behind `BLPOP jobs 0`. The gateway then reads no command of 300 KB or more from any connection, including the push that would end a pop, until those clients leave.

**Cause.** Commands behind a blocked pop hold their share of `MemoryPool::WaitingRequests` without a deadline (`Connection::update_reservation`, src/gateway/connection.cc). `InputScheduler::can_reserve` (src/net/input_scheduler.cc) grants no large read while that pool is full, and nothing ends the pops.

**Fix.** A blocked pop checks each second whether the commands behind it hold a part of that pool while such commands fill it and input waits. After two such checks in a row it gets `TRYAGAIN`, and those commands get `ABORTED`, which frees their memory.

**Cost.** Large commands still wait for up to 2 s, and the connection of such a pop is closed.

**Test.** `test_commands_behind_a_blocked_pop_do_not_stop_a_large_push` in `tests/gateway/test_memory.py`.
