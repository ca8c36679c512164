# One large request stops the standby

Found by a model-labelled tester. `large_replacement_stops_standby` shows it.

**How it showed.** After a request of 12 MiB that replaced a large sorted set, the applier never passed that entry. A promotion fenced the primary, and failed.

**Cause.** X4 stores the writes behind a large deletion in one cell, here of 24 MiB. A node closes a client's connection at a frame above about 20 MiB.

**Fix.** Before a large change, `set_role` with `is_large_change_next` raises the limit of that operator's connection to that of a log entry. The timeout grows by 1 s per MiB.
Raising it for all operators would raise it for every client of a cluster without TLS.

**Cost.** One more round trip for such a cell. The standby's nodes must have this release.

**Test.** `test_a_standby_takes_a_cell_that_exceeds_any_request`.
