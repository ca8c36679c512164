# A new client or an empty node could take another cluster for its own

Found by a model-labelled review.

**Symptom.** All replicas of a shard start on the disks of another cluster that was created from the same file, while the right nodes are down. A new client reads the other cluster's values, and an empty node joins it.

**Cause.** They knew only the file or the addresses, which were the same for both clusters.

**First fix (N7).** `cluster create` writes the id into the file, and replaces it at a re-creation. A client or command with that file accepts no other cluster.
A node expects the id of its file, or else the one that it had earlier in this boot, which it keeps in its runtime directory. While empty it joins no other running cluster.
On another cluster's disk it serves no client that lacks an id. So one of the three suffices: the client's file, the nodes' files, or machines that have not rebooted.

| Rejected | Reason |
|---|---|
| An id that `configure` draws | Both clusters are created from that one file |
| A second file beside the configuration | Nobody would copy it |
| Refuse to start on the other disk | After a re-creation, a node with an outdated copy of the file would stay down, although its peers and most clients know better |
| Wait for a majority of all nodes | It refuses shards that have their majority, and accepts a whole second cluster |

**What it left:** no file has the key, and the machines have rebooted. Let clusters X and Y be created from one file, and let a shard's nodes run on the disks of X while all others are down.
If X is the right cluster, P5 requires that they serve a new client. If Y is, they must not. No running process has seen Y, so disks, files and messages are equal in both executions, and no rule can separate them.

**Failed attempt.** The only safe answer to both is to refuse every client without an id. A build whose clients refused a file without the key passed the open test, and failed 13 other tests in the four files of `tests/identity` that were run, which pass without it.
A cluster that still has a node from before 0.3.1 cannot have the key, so its clients would stop during an upgrade node by node. The attempt also left the bug for clients that are given [addresses](../../../docs/configuration.md#addresses-instead-of-the-file), which never have an id.
An empty node cannot require the key either: it starts before `cluster create` has drawn the id. Requiring it only for a later join would keep a replaced disk of such a cluster from rejoining.

**Wrong guess.** That foreign nodes also serve when the right ones run but share no shard with them. They ask the configured nodes at their start, so they do not.

**Cost.** After a re-creation the file must be copied again. Nodes and operator commands before 0.3.1 refuse a file with the key, so it is written only if every node accepts it.

**Second fix: the id is required (N2, N4).** The proof above assumed that the harmless execution must be served. No promise says so, and nodes before 0.3.1 no longer run beside new ones.
A client or a command that touches records or changes the cluster refuses a file without the key. An empty node joins by its disk id or by the configured id, and by nothing else.
Addresses, and `cluster_id = "any"`, ask for whichever cluster answers. They resolve the id while the client opens, so every client has one before its first request.

| Removed with it | Why it had existed |
|---|---|
| An empty node's count of reports, and a node's refusal of new clients while it is in a minority | To guess the right cluster from numbers |
| A client's adoption of the id from the first leader, and the wait of imported sessions for that id | A client started without an id |
| The runtime file `HASH.cluster` | To remember the id until the next reboot |
| `accepts_cluster_id_key` | Nodes before 0.3.1 refused the key |

**Kept, against the first design.** `status` without an id, and a list of addresses, still use the cluster of most answers. With the first answer instead, one leftover disk could make `status` print the id that an operator then copies into every file.
`backup`, `export` and `changes` only read, but they return records, so they need the id too. `"any"` does not let an empty node join, since a wrong join is stored.
Commands work without the id while an upgrade from 0.1.0 has not assigned one, or `shard vouch` could not release the metadata shard that assigns it.

**Cost.** An empty node with the id now joins a single node of that cluster, so replacing a cluster needs all nodes stopped first, as the docs already said.

**Tests.** `tests/identity/test_foreign_shard.py`, `test_replacement_updates_the_id_in_the_file_and_on_added_nodes`, and the scenario `KeepsWipedNodeEmptyBesideForeignMajority` with the mutation `N2_join_any_cluster`.
