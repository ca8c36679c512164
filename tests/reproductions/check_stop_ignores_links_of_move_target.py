"""`node check-stop` ignores the links of a move's target, and the stop leaves no majority.

Promise (docs/operations.md): the command exits with 1 if a shard would lack a majority that one of
its replicas reaches, and both the old and the new node of a move count as replicas.
Trigger: six nodes, replica_count = 3. A follower's replica is moving to a node that cannot reach
the other follower. The command permits the stop of the leader, which follows the end of the move.
Cause: check_links (src/cluster/admin/stop_check.cc) considers only the present voters.
--control cuts no link.
"""

import re
import time

from partition_support import RoutedCluster

from known_support import IS_CONTROL
from report_support import report_result, wait_until

with RoutedCluster(6, 3, shard_count=1, snapshot_bytes_per_second="1MiB") as cluster:
    def get_shard():
        return cluster.get_status()["shards"][0]

    def find_move():
        return re.search(r"shard 0: from node \d to node (\d)",
                         cluster.run_command("status").stdout)

    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    assert wait_until(lambda: get_shard()["leader"] == 1, 30), "the preferred node does not lead"
    cluster.write_coins(100, key_count=5)
    cluster.write_accounts(500)
    shard = get_shard()
    follower_id, source_id = sorted(set(shard["voters"]) - {shard["leader"]})
    cluster.spawn_process("drain", "node", "drain", source_id)
    assert wait_until(find_move, 20)
    target_id = int(find_move()[1])
    if not IS_CONTROL:
        cluster.network.partition_nodes([follower_id], [target_id])
    time.sleep(2)
    result = cluster.run_command("node", "check-stop", shard["leader"])
    print(result.stdout, result.stderr)
    assert target_id not in get_shard()["voters"], "the move has ended before the check"
    if result.returncode == 0:
        assert wait_until(lambda: source_id not in get_shard()["voters"], 60)
        cluster.terminate_nodes(shard["leader"])
        time.sleep(5)
    counts = cluster.read_coins(5, 5)
    print(cluster.run_command("status").stdout)
    report_result(
        counts == {"100": 5}, f"check-stop: exit status {result.returncode}; reads: {counts}"
    )
