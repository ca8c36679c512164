# `cluster create` takes a founder of another cluster for a removed one

Found by a model-labelled tester in 0.3.2, in the fix for [removed founders](removed-founder-prevents-cluster-id.md).

**How it showed.** The file had five founders, of which 4 and 5 were down. Nodes 1 to 3 ran an earlier cluster with three founders. The command wrote that cluster's id into the file.

**Cause.** Every founder that the map lacked counted as removed, also one that the answering cluster never had.

**Fix.** That holds only if the cluster was created with the file's founders: their number and the hash of the initial placement must match. The hash alone misses a founder without a replica.

**Rejected.** The map's record of removed nodes, which releases before 0.3.1 did not write.

**Cost.** One more `get_identity`.

**Test.** `test_id_is_not_written_while_a_founder_of_another_cluster_is_silent`.
