# Two separate short pauses fail a backup

Found by a model-labelled tester of the operator's tools. Open.

**Symptom.** With three replicas, one node was paused for 5 s during a backup, and another once the cluster was healthy again. The backup failed with "cannot verify shard".

**Cause.** `refresh_holders` asks all nodes every 2 s, with a timeout of 2 s. `execute_on_nodes` drops a node for the rest of the command after one timeout,
and a node releases its snapshots when the command's connection closes.

**Reproduction.** `tests/reproductions/backup_drops_briefly_paused_nodes.py`.
