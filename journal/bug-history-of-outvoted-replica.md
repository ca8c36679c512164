# The history keeps the value of an outvoted replica

Found by a model-labelled tester, with `tests/reproductions/history_keeps_value_of_outvoted_replica.py`.

**How it showed.** A scrub had found a silently changed value, and that replica was rebuilt. Whenever its node led, `tandemkv changes` printed the changed value.

**Cause.** `HistoryReader::make_scan` (src/worker/history_reader.cc) also reads the WAL from before the snapshot that replaced the diverged cells.

**Attempt, not released.** A scan began at the first entry of the WAL's index that has the replica's current generation. The script and `HistoryScenario` passed.
But that applies to every snapshot, and by reading it also hides the correct writes between the snapshot and the next entry of the index. After the move of a sole replica, or once each replica has had a snapshot, `tandemkv changes` would report gaps for writes that it prints now.

**Open.** A fix is possible: a replica would store the log index of the snapshot that replaced its diverged cells, and treat earlier entries as a gap (Y2). That needs a new stored field, and was not built.
