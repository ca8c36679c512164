"""`node check-stop` passes, and the stop leaves a shard without a majority.

Promise: a stop that `node check-stop` permits leaves every shard a majority. docs/operations.md
admits that it tests no link between followers.
Trigger: three nodes. Node 1 leads, and the link between nodes 2 and 3 has been cut for 8 s.
Cause: the command judges the followers only by their leader's view.
--control cuts no link.
"""

import time

from partition_support import RoutedCluster

from known_support import IS_CONTROL
from report_support import report_result

with RoutedCluster(3, 3, shard_count=1) as cluster:
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.write_coins(100, key_count=5)
    leader_id = cluster.get_status()["shards"][0]["leader"]
    follower_ids = [node_id for node_id in cluster.founder_ids if node_id != leader_id]
    if not IS_CONTROL:
        cluster.network.partition_nodes(follower_ids[:1], follower_ids[1:])
    time.sleep(8)
    print("status --check:", cluster.run_command("status", "--check").returncode)
    result = cluster.run_command("node", "check-stop", leader_id)
    print(result.stdout, result.stderr)
    if result.returncode == 0:
        cluster.terminate_nodes(leader_id)
        time.sleep(5)
    counts = cluster.read_coins(5, 5)
    report_result(
        counts == {"100": 5}, f"check-stop: exit status {result.returncode}; reads: {counts}"
    )
