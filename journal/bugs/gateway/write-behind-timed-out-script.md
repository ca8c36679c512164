# A write runs behind a script that timed out

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/write_runs_behind_timed_out_script.py` shows it.

**Promise.** No command of a connection takes effect behind a write that failed for a transient cause (docs/gateway.md).

**How it showed.** Five pauses of a node, of 1.2 s each, made a script exceed `--script-timeout-ms`. The `HSET` that was pipelined behind it took effect. Without the pauses both succeeded.

**Cause.** `fail_script` (src/gateway/script_pool.cc:17) throws a `CommandError`, also when the time was spent waiting for the cluster or the script's process was lost.
`Connection::run_procedure` interrupts the connection for only one `CommandError`, that of a full transaction memory.

**Fix.** Every failure of a script's process, including its time limit, interrupts the connection. The gateway cannot tell an endless loop from a slow machine or cluster.

**Cost.** A script that never ends costs its client a reconnection.

**Test.** `test_timeout_stops_a_script` in `tests/gateway/test_scripts.py`.
