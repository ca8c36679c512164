# Two separate short pauses fail a backup

Found by a model-labelled tester of the operator's tools.

**Symptom.** With three replicas, one node was paused for 5 s during a backup, and another once the cluster was healthy again. The backup failed with "cannot verify shard".

**Cause.** `refresh_holders` asks all nodes every 2 s, with a timeout of 2 s. `execute_on_nodes` drops a node for the rest of the command after one timeout,
and a node releases its snapshots when the command's connection closes.

**Reproduction.** `tests/reproductions/backup_drops_briefly_paused_nodes.py`.

**Fix.** After the cut, a timeout leaves the connection open, so the node keeps its snapshots. The command asks such a node again every 20 s, and for up to 10 s whenever a shard has too few others.

**Cost.** A node that stays silent delays the reads by 2 s in every 20.

**Test.** `test_export_outlasts_a_pause_of_each_of_two_nodes` in `tests/operations/test_hung_disk.py`.
