"""Starts that fail after the recovery erase the evidence of a damaged end of the WAL.

Promise: docs/operations.md: both forms of `shard vouch` "skip empty and damaged replicas", and
neither "accepts a disk that lacks writes of a boot which ran on it".
Steps, with 3 nodes, 1 shard and no reboot:
1. Write the value "old". Stop one follower, and write a new value strongly.
2. Kill the other two nodes. Invert one byte of the last WAL batch of the second follower.
3. Start that follower 15 times while its metrics port is in use, as systemd does within 15 s.
4. Free the port, and start both followers. No disk is a copy, so run `shard vouch --all`.
5. Read strongly. Start the former leader, whose disk is intact, and read again.
Expected: the command skips the damaged replica, the shard waits for the former leader, and then has
the new value.
Got: the node no longer logs `corrupt or old disk`, and both reads return "old".
--control leaves out step 3.
"""

import os
import socket
import sys
import time

from report_support import (BASE_PORT, Client, Request, TandemKVError, report_result, try_request,
                            wait_until)
from storage_support import StorageCluster, invert_bytes

NEW_VALUE = os.urandom(15000).hex().encode()  # Too large for the witnesses.
FAILED_START_COUNT = 0 if "--control" in sys.argv else 15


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
    segments = (cluster.get_data_directory(damaged_node) / "wal").glob("*.wal")
    path, = (path for path in segments if NEW_VALUE[:32] in path.read_bytes())
    invert_bytes(path, path.read_bytes().rindex(NEW_VALUE[:32]))
    with socket.create_server(("127.0.0.1", BASE_PORT + 100 + damaged_node)):
        for _ in range(FAILED_START_COUNT):
            cluster.start_nodes(damaged_node)
            assert cluster.nodes[damaged_node].wait(20) == 1, cluster.read_log(damaged_node)
    log_length = len(cluster.read_log(damaged_node))
    cluster.start_nodes(damaged_node, lagging_node)
    time.sleep(3)
    print("starts that detected the damage:", cluster.read_log(damaged_node).count("old disk"))
    print("the last start detects it:", "old disk" in cluster.read_log(damaged_node)[log_length:])
    result = cluster.run_command("shard", "vouch", "--all", "--disk-is-current",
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
