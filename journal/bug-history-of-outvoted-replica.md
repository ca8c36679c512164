# The history keeps the value of an outvoted replica

Found by a model-labelled tester, with `tests/reproductions/history_keeps_value_of_outvoted_replica.py`.

**How it showed.** A scrub had found a silently changed value, and that replica was rebuilt. Whenever its node led, `tandemkv changes` printed the changed value.

**Cause.** `HistoryReader::make_scan` (src/worker/history_reader.cc) also reads the WAL from before the snapshot that replaced the diverged cells.

Open.
