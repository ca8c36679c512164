# An interrupted `cluster create` cannot be repeated if it replaces a cluster

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/interrupted_replacement_cannot_be_repeated.py` shows it.

**How it showed.** Each repeat failed, and so did the clients of the file, until `cluster_id` was edited.

**Cause.** The command writes the new id only at its end, and `create_cluster` refuses a cluster that differs from the file.

Open.
