# The released waiters of a failed script fail each other

Found by a model-labelled tester. `tests/reproductions/released_scripts_fail_with_conflicts.py` shows it.

**How it showed.** 1,000 scripts on a counter waited behind one that needed a paused node. After its timeout, three quarters of them got `TRYAGAIN conflict`. With 50 connections, none did.

**Cause.** [That timeout releases all waiters](failed-script-fails-healthy-waiters.md). They run at once and conflict, while their `--script-timeout-ms` counts.

**Fix.** A slow failure releases only the next 16 waiters of each key. Each of them that times out too releases 16 more, so a queue of failing commands still ends after a few timeouts.

**Cost.** Such a queue of 1,000 takes three timeouts instead of one, unless the outage is known (H6).

**Test.** `test_only_the_first_waiters_of_a_failed_script_run_without_a_turn` in `tests/gateway/test_contention.py`.
