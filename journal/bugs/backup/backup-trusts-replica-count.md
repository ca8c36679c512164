# `backup` compares no replicas if its file has `replica_count = 1`

Found by a model-labelled tester.

**How it showed.** With that line in the operator's file, `backup` succeeded on a cluster of three replicas.

**Cause.** The number of replicas that must agree came from the file, and nodes do not check that value for a client.

**Fix.** `backup` and `export` compare it with the cluster map, and refuse with both numbers. Other wrong values still need two replicas, and are accepted as before.

**Cost.** None.

**Test.** `tests/backup/test_replica_count.py`.
