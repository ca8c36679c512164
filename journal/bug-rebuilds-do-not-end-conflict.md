# Rebuilds do not end a conflict once a repair has begun

Found by a model-labelled tester, with `tests/reproductions/rebuilds_do_not_end_conflict_after_repair.py`.

**How it showed.** While replicas differed, the right one was down for `repair_delay`, and returned. `shard rebuild` of each other voter in turn left the conflict as it was.
It ends if the target of the move is drained first, in 4 of 4 runs.

**Cause, from the status output.** The right replica still votes but is no longer placed, so the leadership goes to copies of the wrong version, which send the snapshots. `shard transfer` refuses that node too.

Open.
