# With a node down, a backup stopped for 10 s at each rebuilt shard

Found by a model-labelled tester: `dead_node_stalls_backup_of_rebuilt_shards.py`.

**How it showed.** On five nodes, one rebuilt and one dead, a backup took 41 s instead of 0.5 s.

**Cause.** An unconfirmed replica makes the command wait for a third (D5). It limited that by the number of running nodes, and not by that of the shard's running replicas.

**Fix.** `list_snapshots` names the node's active replicas, and the command waits for more than two only if they run. The backup takes 0.4 s. One timeout for all shards was tried first, and took 11 s.

**Cost.** One more field in that reply. A node of 0.4.0 lacks it, and counts for every shard.

**Test.** The script. It measures a duration, so CI does not run it.
