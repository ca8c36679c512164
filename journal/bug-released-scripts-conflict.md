# The released waiters of a failed script fail each other

Found by a model-labelled tester. `tests/reproductions/released_scripts_fail_with_conflicts.py` shows it.

**How it showed.** 1,000 scripts on a counter waited behind one that needed a paused node. After its timeout, three quarters of them got `TRYAGAIN conflict`. With 50 connections, none did.

**Cause.** [That timeout releases all waiters](bug-failed-script-fails-healthy-waiters.md). They run at once and conflict, while their `--script-timeout-ms` counts.

**Open.**
