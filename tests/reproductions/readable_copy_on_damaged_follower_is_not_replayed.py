"""An acknowledged write waits for ever, although a running replica can read its record.

Promise: writes that wait for a readable copy take effect once a replica can read their records.
Steps, with 3 nodes and 1 shard that node 1 leads:
1. Invert one byte of the record damaged:2 on the disk of node 2, and of damaged:3 on node 3.
2. Throttle the replication. Increment a field of each, which completes on the fast path.
3. Kill node 1. Wait for 40 s until `status` shows a leader and no waiting write.
Expected: node 2 replays one write, and node 3 the other. Got: the first leader that serves keeps
the leadership, since the other replica is damaged too. The shard stays without a view.
--control damages only node 2.
"""

import os
import sys
import time

from report_support import Client, Request, report_result, try_request, wait_until
from storage_support import StorageCluster, invert_bytes

VALUES = {node_id: os.urandom(30000) for node_id in (2, 3)}


def has_replayed_writes():
    with Client(cluster.config) as reader:
        value = try_request(reader, Request(timeout=2).get_field("player:7", "save"))
    return isinstance(value, bytes) and "readable copy" not in cluster.run_command("status").stdout


with StorageCluster(3, 1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        for node_id, value in VALUES.items():
            client.open_session().execute_request(
                Request().set_field(f"damaged:{node_id}", "save", value))
    cluster.write_accounts(200)
    cluster.require_command("shard", "compare")  # Starts a checkpoint.
    time.sleep(2)
    cluster.stop_nodes(1, 2, 3)
    for node_id in (2,) if "--control" in sys.argv else (2, 3):
        paths = [path for path in cluster.list_store_files(node_id)
                 if path.is_file() and VALUES[node_id] in path.read_bytes()]
        assert paths, f"node {node_id} has not stored the value"
        for path in paths:
            invert_bytes(path, path.read_bytes().index(VALUES[node_id]) + 15000)
    cluster.start_nodes(1, 2, 3)
    cluster.require_health()
    cluster.require_command("shard", "transfer", 0, 1)
    client = Client(cluster.config)
    session = client.open_session()
    for _ in range(3):  # The client then knows the view, and uses the witnesses.
        session.execute_request(Request().increment_field("other", "coins", 1))
    time.sleep(0.5)
    cluster.require_command("shard", "throttle", 0, 1)
    for index in range(20):  # A backlog of 20 s.
        client.open_session().execute_request(Request("causal").set_field("backlog", "x", "x"))
    for node_id in VALUES:
        reply = session.execute_request(Request().increment_field(f"damaged:{node_id}", "coins", 1))
        assert reply.used_fast_path, "the increment did not complete on the fast path"
    cluster.stop_nodes(1)
    is_replayed = wait_until(has_replayed_writes, 40)
    print(cluster.run_command("status").stdout)
    report_result(is_replayed, f"is_replayed={is_replayed}")
