# Commands behind pops with short timeouts stop all large commands of a gateway

Found by a model-labelled review of [the fix for one long pop](commands-behind-blocked-pops-stop-large-commands.md).

**How it showed.** One connection sent 30 times `BLPOP jobs 0.5` and then 18 MiB of writes. A push of 1 MiB on another connection waited 14 s, until the last pop had ended.

**Cause.** A pop failed after two of its own checks, a second apart. One that ended within 2 s never made both.

**Fix.** The connection keeps the result of the last check, and a pop also checks when it begins to block. The push now waits 1.5 s.

**Cost.** As for a long pop: it gets `TRYAGAIN`, and the commands behind it `ABORTED`.

**Test.** `test_commands_behind_pops_with_short_timeouts_do_not_stop_a_large_push` in `tests/gateway/test_memory.py`.
