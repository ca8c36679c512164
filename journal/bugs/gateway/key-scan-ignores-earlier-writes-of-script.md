# KEYS, SCAN and DBSIZE ignore the earlier writes of their script or block

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/key_scan_ignores_earlier_writes_of_script.py` shows it.

**Promise.** Each `redis.call` sees the earlier writes of its script, and the commands of a connection take effect in order (docs/gateway.md). The scans are documented only as not atomic.

**How it showed.** With no other client, a script or `MULTI` block deleted one key and created two. `KEYS`, `SCAN` and `DBSIZE` in it then reported only the deleted key.

**Cause.** `scan_page` and `select_type` (src/gateway/scan_commands.cc:19-55) read through the context, past the writes that `Transaction` holds until its commit.

**Fix.** `scan_visible_page` asks the transaction for the type of each key that it has written. The first page gets those that exist, and every page loses those that do not.
A later page keeps a written key that exists, since its scan may have begun before the script. `KEYS` and `DBSIZE` drop those repeats.

**Cost.** One read per written key that matches. A scan outside a script or block pays nothing.

**Test.** `test_key_scans_see_earlier_writes_of_their_block`.
