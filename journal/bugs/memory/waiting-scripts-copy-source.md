# Waiting `EVALSHA` commands each held an uncounted copy of the script

Found by a model-labelled tester: `waiting_scripts_exceed_gateway_memory.py`.

**How it showed.** 4,000 connections each ran a stored script of 256 KiB. A gateway with `--memory-bytes 512MiB` grew to 1,124 MiB.

**Cause.** The command built the worker's message, with the source, before it waited for one of the 16 workers.

**Fix.** It builds the message once it has a worker. There is no cost.

**Test.** `test_scripts_that_wait_for_a_worker_hold_no_copy_of_their_source` in `tests/gateway/test_wait_queue.py`.
