# An interrupted `cluster create` cannot be repeated if it replaces a cluster

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/interrupted_replacement_cannot_be_repeated.py` shows it.

**How it showed.** Each repeat failed, and so did the clients of the file, until `cluster_id` was edited.

**Cause.** The command writes the new id only at its end, and `create_cluster` refuses a cluster that differs from the file.

**Fix.** The command deletes the old id once it has seen that every node is empty, before it creates anything. Writing the new id then would be wrong if a concurrent command wins.

**Test.** `test_interrupted_replacement_can_be_repeated`.
