# A witness that has missed a conflict lets a replay use the disputed record

Found by a model-labelled tester, with `tests/reproductions/returning_witness_lets_replay_use_disputed_record.py`.

**How it showed.** Two of three replicas differed while the third was down. It returned, and the leader was paused before the next scrub had ended. The wrong replica replayed an increment of the disputed balance, and its result replaced both right copies.

**Cause.** The [earlier fix](replay-during-conflict-uses-wrong-record.md) relies on witnesses that know of the conflict, and one witness of three reaches the replay threshold. `Replay` (src/shard/replay.cc) ignores the conflict that its own replica has stored.

**Fix.** A leader that knows of the conflict omits a write to a record that may differ if so many verified voters lack it that it cannot have completed. With three replicas, its own witness suffices for that.
A witness that has missed the verdict also accepts nothing while its leader's Appends carry the conflict.

**Limit.** A write that may have completed is still replayed. With five replicas, that includes one which two witnesses accept before any Append has told them of the conflict.

**Cost.** No fast path until that witness has taken part in a scrub.

**Tests.** `MissedConflictScenario`.
