# `cluster create` adds no `cluster_id` once a founder has been removed

Found by a model-labelled tester in 0.3.1. `tests/reproductions/removed_founder_prevents_cluster_id.py` shows it.

**How it showed.** A cluster of 0.3.0 had replaced two founders. After its upgrade, `cluster create` exited with 0, left the file unchanged, and printed no id line.

**Cause.** `create_cluster` sets `may_write_cluster_id` only if every node of the file answers. A removed founder stays in the file and never answers. The command is silent when it skips the key.

**Open.**
