# `changes` omits an acknowledged write that waits for its replay

Found by a model-labelled tester. `tests/reproductions/changes_omits_write_that_waits_for_replay.py` shows it.

**How it shows.** While a leader serves without a view (D7), `changes` exits with 0, without a gap and without a write that completed on the fast path.

**Cause.** `HistoryReader::make_scan` names every serving leader, so the reader ends the shard at a log that lacks the write (Y5).

**Fix.** A leader without a view does not report itself as the leader, so the history of its shard has no end.

**Cost.** `changes` waits for that shard.

**Test.** `UnreplayedRequestScenario.HistoryOfChangesDoesNotEndBeforeTheWrite`.
