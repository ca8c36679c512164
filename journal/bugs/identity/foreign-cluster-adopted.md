# A new client or an empty node could take another cluster for its own

Found by a model-labelled review.

**Symptom.** All replicas of a shard start on the disks of another cluster that was created from the same file, while the right nodes are down. A new client reads the other cluster's values, and an empty node joins it.

**Cause.** They knew only the file or the addresses, which were the same for both clusters.

**Fix (N7).** `cluster create` writes the id into the file, and replaces it at a re-creation. A client or command with that file accepts no other cluster.
A node expects the id of its file, or else the one that it had earlier in this boot, which it keeps in its runtime directory. While empty it joins no other running cluster.
On another cluster's disk it serves no client that lacks an id. So one of the three suffices: the client's file, the nodes' files, or machines that have not rebooted.

| Rejected | Reason |
|---|---|
| An id that `configure` draws | Both clusters are created from that one file |
| A second file beside the configuration | Nobody would copy it |
| Refuse to start on the other disk | After a re-creation, a node with an outdated copy of the file would stay down, although its peers and most clients know better |
| Wait for a majority of all nodes | It refuses shards that have their majority, and accepts a whole second cluster |

**Still open:** no file has the key, and the machines have rebooted. Let clusters X and Y be created from one file, and let a shard's nodes run on the disks of X while all others are down.
If X is the right cluster, P5 requires that they serve a new client. If Y is, they must not. No running process has seen Y, so disks, files and messages are equal in both executions, and no rule can separate them.

**Failed attempt.** The only safe answer to both is to refuse every client without an id. A build whose clients refused a file without the key passed the open test, and failed 13 other tests in the four files of `tests/identity` that were run, which pass without it.
A cluster that still has a node from before 0.3.1 cannot have the key, so its clients would stop during an upgrade node by node. The attempt also left the bug for clients that are given [addresses](../../../docs/configuration.md#addresses-instead-of-the-file), which never have an id.
An empty node cannot require the key either: it starts before `cluster create` has drawn the id. Requiring it only for a later join would keep a replaced disk of such a cluster from rejoining.

**Wrong guess.** That foreign nodes also serve when the right ones run but share no shard with them. They ask the configured nodes at their start, so they do not.

**Cost.** After a re-creation the file must be copied again. Nodes and operator commands before 0.3.1 refuse a file with the key, so it is written only if every node accepts it.

**Tests.** `tests/identity/test_foreign_shard.py`, in which the open case is expected to fail, and `test_replacement_updates_the_id_in_the_file_and_on_added_nodes`.
