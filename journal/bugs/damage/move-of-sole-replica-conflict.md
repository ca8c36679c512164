# With one replica per shard, nothing resolves a conflict between a move's source and its copy

Found by a model-labelled tester, with `tests/reproductions/move_of_sole_replica_leaves_lasting_conflict.py`.

**How it showed.** The target of a move silently changed a value of its snapshot. `status` showed `replicas differ` and named `shard rebuild`, which answered that the target "has the only replica". Cancelling the move did not help.

**Cause.** `rebuild_replica` (src/node/admin/admin_service.cc) tests `replica_count` instead of the view. The target is a voter before its scrub, and `change_one_voter` (src/raft/membership.cc) removes none during a conflict.

**Fix.** The command refuses only the sole member of a view. During a move it applies the rule of larger groups: an undamaged replica on another node must lead.

**Cost.** None.

**Test.** The script, which CI runs.
