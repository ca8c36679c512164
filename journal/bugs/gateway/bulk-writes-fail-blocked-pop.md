# Large writes of other clients fail a blocked pop

Found by a model-labelled tester. In its script, a `BLPOP` with one `SET` of 4 kB behind it got `TRYAGAIN` while 100 other connections wrote values of 1 MiB.

**Cause.** `holds_awaited_memory` (src/gateway/connection.cc) is true for any reservation while the pool for queued commands is full, even if other connections fill it and it drains continuously.

**Fix.** A pop fails only if the connections with a blocking pop fill that pool by themselves. Otherwise it drains without them. This has no cost.

**Test.** `test_writes_of_other_connections_fail_no_blocked_pop` in `tests/gateway/test_memory.py`.
