# `changes` omits an acknowledged write that waits for its replay

Found by a model-labelled tester. Open: `tests/reproductions/changes_omits_write_that_waits_for_replay.py` is expected to fail.

**How it shows.** While a leader serves without a view (D7), `changes` exits with 0, without a gap and without a write that completed on the fast path.

**Cause.** `HistoryReader::make_scan` names every serving leader, so the reader ends the shard at a log that lacks the write (Y5).
