# A node that has missed the replacement of its peers never gets the cluster map

Found by a model-labelled tester in 0.3.1. `tests/reproductions/returning_node_never_gets_cluster_map.py` shows it.

**How it showed.** One of four nodes was down while the other three were replaced. It returned with its unchanged file, had links to the new nodes and caught up, but kept map version 0. `status` blamed its clock. With `replica_count = 1`, a move to such a node never ended.

**Cause.** A node reads the map through its internal client, which knows only the nodes of the file and of the old map. `PeerLinks::accept_connection` puts a new peer's address in the `AddressBook`, but not in that client, and heartbeats carry no map. A replica of the metadata shard recovers, since it gets that shard's view.

**Fix.** A node gives its internal client the address of each peer that connects. The client's lookups go to a random known node besides the replicas, and so find the metadata shard.

**Cost.** None. A node to which no peer connects still needs a current file.

**Test.** The script, which CI runs.
