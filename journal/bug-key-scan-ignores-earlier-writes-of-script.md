# KEYS, SCAN and DBSIZE ignore the earlier writes of their script or block

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/key_scan_ignores_earlier_writes_of_script.py` shows it.

**Promise.** Each `redis.call` sees the earlier writes of its script, and the commands of a connection take effect in order (docs/gateway.md). The scans are documented only as not atomic.

**How it showed.** With no other client, a script or `MULTI` block deleted one key and created two. `KEYS`, `SCAN` and `DBSIZE` in it then reported only the deleted key.

**Cause.** `scan_page` and `select_type` (src/gateway/scan_commands.cc:19-55) read through the context, past the writes that `Transaction` holds until its commit.

Open.
