"""No command changes the cluster map while the three nodes with the highest ids are cut off.

Promise (docs/operations.md, docs/configuration.md): `shard transfer` and the `node` commands change
the map, for which a majority of the metadata shard suffices.
Steps: nine nodes with three replicas per shard. Cut nodes 7 to 9 off from the other nodes, but not
from the operator. Every shard serves, and the metadata shard is on nodes 1 to 3. Run
`shard transfer` for a shard of nodes 1 to 3, three times.
Expected: it succeeds.
Got: "unavailable: node 7: ... shard 9 has no reachable leader" each time. The command asks only
three nodes, by descending map version and id. `node drain` and `config set` choose the same ones.
--control cuts off nodes 4 to 6 instead.
"""

from membership_support import IS_CONTROL
from partition_support import RoutedCluster
from report_support import report_result

with RoutedCluster(9, 3, shard_count=9) as cluster:
    cluster.start_cluster()
    isolated_nodes = {4, 5, 6} if IS_CONTROL else {7, 8, 9}
    cluster.network.partition_nodes(isolated_nodes, set(cluster.founder_ids) - isolated_nodes)
    status = cluster.get_status()
    assert status["metadata_shard"]["is_available"], status
    assert sorted(status["metadata_shard"]["voters"]) == [1, 2, 3], status
    shard = next(shard for shard in status["shards"] if sorted(shard["voters"]) == [1, 2, 3])
    target = shard["leader"] % 3 + 1
    results = [cluster.run_command("shard", "transfer", shard["shard"], target) for _ in range(3)]
    report_result(
        results[-1].returncode == 0,
        f"exit statuses {[result.returncode for result in results]}: {results[-1].stderr.strip()}",
    )
