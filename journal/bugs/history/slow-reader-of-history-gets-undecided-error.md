# `tandemkv changes` fails if the reader of its output pauses

Found by a model-labelled tester of the order of writes.

**Symptom.** In a healthy cluster with cross-shard transactions, `tandemkv changes --prefix player: | less` ends after its first page with exit status 1 and "shard N has an undecided transaction", if the reader pauses for 12 s. Release 0.3.0 prints the whole history.

**Cause.** `run_feed` (src/cli/changes_command.cc) measures the wait for a decision from the command's start, and includes the time in which `run_round` blocks on the output. It fails after one sighting of a lock, without asking the leader again. By reading, a long read from followers does the same, since a leader with a gap is not asked again.

**Fix.** Only the pauses between two polls without progress count as the wait. The cause was [the fix for undecided transactions](changes-omits-undecided-transaction.md).

**Cost.** None.

**Test.** `tests/reproductions/slow_reader_of_history_gets_undecided_error.py`.
