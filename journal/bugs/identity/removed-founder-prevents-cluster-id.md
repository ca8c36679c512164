# `cluster create` adds no `cluster_id` once a founder has been removed

Found by a model-labelled tester in 0.3.1. `tests/reproductions/removed_founder_prevents_cluster_id.py` shows it.

**How it showed.** A cluster of 0.3.0 had replaced two founders. After its upgrade, `cluster create` exited with 0, left the file unchanged, and printed no id line.

**Cause.** `create_cluster` sets `may_write_cluster_id` only if every node of the file answers. A removed founder stays in the file and never answers. The command is silent when it skips the key.

**Fix.** A founder that the cluster's map lacks has been removed, and need not answer. Any other node still must, since it may hold the right cluster while the nodes that answer have old disks. If the command does not write the key, it names the nodes that prevent it.

**Cost.** One read of the map.

**Test.** `test_id_is_written_once_all_nodes_but_removed_founders_answer`.
