# A new client or an empty node can take another cluster for its own

Found by a model-labelled review. Open.

**Symptom.** All replicas of a shard start on the disks of another cluster that was created from the same file, while the right nodes are down. A new client reads the other cluster's values.

**Cause.** A new client or an empty node knows only the file or the addresses, which are the same for both clusters.

**Why it stays.** Every message that they receive is the same as if the other cluster were the right one and its remaining nodes were down. In that case the shard has a majority and must serve.
Waiting for a majority of all nodes would refuse it after ordinary crashes, and still accept a whole second cluster, which looks like a deliberate re-creation.
Only knowledge from outside decides: another `name` or another certificate authority for each cluster, which nodes and clients already check.

**Wrong guess.** That foreign nodes also serve when the right ones run but share no shard with them. They ask the configured nodes at their start, so they do not.

**Tests.** `tests/identity/test_foreign_shard.py` has both cases. The one with the right nodes down is expected to fail.
