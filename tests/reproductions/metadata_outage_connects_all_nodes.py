"""An outage of the metadata shard leaves no lasting connections between unrelated nodes.

Steps: 40 nodes with 40 shards. Kill three voters of the metadata shard for 20 s, and restart them.
Expected: the number of connections returns to below 1.5 times the earlier one.
Got: each node stays connected to every other. --control kills no node.
"""

import subprocess
import time

from gateway_support import IS_CONTROL
from report_support import BASE_PORT, report_result, wait_until
from zone_support import ZonedCluster

NODE_COUNT = 40


def count_connections():
    ports = f"sport > :{BASE_PORT} and sport <= :{BASE_PORT + NODE_COUNT}"
    return len(subprocess.check_output(["ss", "-Htn", "state", "established", ports]).splitlines())


with ZonedCluster(NODE_COUNT, NODE_COUNT) as cluster:
    cluster.start_cluster()
    voters = [] if IS_CONTROL else cluster.get_status()["metadata_shard"]["voters"][:3]
    initial_count = count_connections()
    cluster.stop_nodes(*voters)
    time.sleep(20)
    cluster.start_nodes(*voters)
    cluster.require_health()
    has_returned = wait_until(lambda: count_connections() < 1.5 * initial_count, 15)
    report_result(has_returned, f"connections: {initial_count} before, {count_connections()} after")
