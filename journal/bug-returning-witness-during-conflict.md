# A witness that has missed a conflict lets a replay use the disputed record

Found by a model-labelled tester, with `tests/reproductions/returning_witness_lets_replay_use_disputed_record.py`.

**How it showed.** Two of three replicas differed while the third was down. It returned, and the leader was paused before the next scrub had ended. The wrong replica replayed an increment of the disputed balance, and its result replaced both right copies.

**Cause.** The [earlier fix](bug-replay-during-conflict-uses-wrong-record.md) relies on witnesses that know of the conflict, and one witness of three reaches the replay threshold. `Replay` (src/shard/replay.cc) ignores the conflict that its own replica has stored.

Open.
