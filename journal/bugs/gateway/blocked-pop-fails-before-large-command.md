# A blocked pop fails if a large command waits behind it

Found by a model-labelled tester in version 0.3.0.

**How it showed.** A pipeline of `BLPOP` and three `SET` commands of 1 MiB got `TRYAGAIN` and `ABORTED` without a fault. The documented limit is 256 commands.

**Cause.** `may_have_unseen_end` holds whenever the input is paused with 16 KiB unread. `Connection::is_queue_full` (src/gateway/connection.cc:155) also pauses it at 1 MiB of queued commands, and while the memory for them is half full.

**Fix.** Behind a blocking pop, the queue takes 32 MiB instead of 1 MiB, and 16,384 commands instead of 256, within the gateway's memory.
`test_blocked_pop_waits_before_large_commands` and `test_blocked_pop_waits_before_many_commands` in `tests/gateway/test_lists.py` show it.

**Rejected.** With only the limit in bytes, the gateway was still reading the input of a closed connection when an element arrived, and took it.

**Left.** With a full queue the pop still fails, and docs/gateway.md names those limits. The gateway cannot see the close of a connection that it does not read, and an element
taken for a client that has left [is lost](blocked-pop-of-closed-connection-takes-element.md).
