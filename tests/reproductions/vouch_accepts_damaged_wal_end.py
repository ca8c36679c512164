"""`shard vouch` skips damaged replicas, and acknowledged strong writes survive a minority of
damaged disks. The operator only declares that no disk was restored from a copy.

Steps, with 3 nodes, 1 shard and default settings:
1. Write the value "old". Stop one follower, and write a new value strongly.
2. Kill the other two nodes. Invert one byte of the last WAL batch of the second follower.
3. Start both followers. The damaged one is excluded, and its log recommends `shard vouch`. No disk
   is a copy, so run that command.
4. Read strongly. Start the former leader, whose disk is intact, and read again.

Expected, as in version 0.2.0: the command skips the damaged replica, the shard waits for the former
leader, and then has the new value.
Got: the command verifies the damaged replica, and both reads return "old".
--control inverts no byte.
"""

import os
import sys
import time

from report_support import Client, Request, TandemKVError, report_result, try_request, wait_until
from storage_support import StorageCluster, invert_bytes

NEW_VALUE = os.urandom(15000).hex().encode()  # Too large for the witnesses.


def read_value(timeout_seconds):
    with Client(cluster.config) as reader:
        value = try_request(reader, Request(timeout=timeout_seconds).get_field("player", "save"))
    if isinstance(value, TandemKVError):
        return "error"
    return "new" if value == NEW_VALUE else value


with StorageCluster(3, 1) as cluster:
    cluster.start_cluster()
    leader = cluster.get_status()["shards"][0]["leader"]
    damaged_node, lagging_node = (node for node in cluster.founder_ids if node != leader)
    with Client(cluster.config, default_timeout=20) as client:
        session = client.open_session()
        session.execute_request(Request().set_field("player", "save", "old"))
        time.sleep(1)
        cluster.stop_nodes(lagging_node)
        time.sleep(4)
        session.execute_request(Request().set_field("player", "save", NEW_VALUE))
        cluster.stop_nodes(damaged_node, leader)
    if "--control" not in sys.argv:
        segments = (cluster.get_data_directory(damaged_node) / "wal").glob("*.wal")
        path, = (path for path in segments if NEW_VALUE[:32] in path.read_bytes())
        invert_bytes(path, path.read_bytes().rindex(NEW_VALUE[:32]))
    cluster.start_nodes(damaged_node, lagging_node)
    time.sleep(3)
    print(*(line for line in cluster.read_log(damaged_node).splitlines() if "corrupt" in line))
    result = cluster.run_command("shard", "vouch", damaged_node, "--disk-is-current",
                                 "--former-machine-is-reset")
    print(result.stdout, result.stderr, end="")
    values = [read_value(6)]
    cluster.start_nodes(leader)
    wait_until(cluster.is_healthy, 8)
    values.append(read_value(20))
    report_result(
        values in (["error", "new"], ["new", "new"]),
        f"strong reads without and with the former leader: {values}",
    )
