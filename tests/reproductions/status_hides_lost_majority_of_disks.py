"""After three of five disks are lost, `status` gives the reason whose action is to wait.

Promise: docs/operations.md, Status. The reason "most voters have lost their data" tells the
operator to start the nodes on their own disks or to restore a backup. For "no majority" the action
is "Start the nodes that are listed as down. Service returns by itself."

Steps: five nodes. Stop three, and start them with empty data directories.

Expected: the reason of each shard says that the voters' data is lost or their disks are empty.
Got: "no majority, with 2 of 5 voters up (down: node 1, 2, 3)", although all five run.
--control empties two directories, and the cluster recovers.
"""

import re
import shutil
import sys
import time

from report_support import FaultCluster, report_result, wait_until

EMPTIED_IDS = (1, 2) if "--control" in sys.argv else (1, 2, 3)


def is_healthy_or_explained():
    return all(
        shard["is_available"] or re.search("lost their data|empty", shard["problem"])
        for shard in cluster.get_status()["shards"]
    )


with FaultCluster(shard_count=5) as cluster:
    cluster.start_cluster()
    cluster.require_command("set", "player:1", "coins", "100")
    cluster.stop_nodes(*EMPTIED_IDS)
    for node_id in EMPTIED_IDS:
        shutil.rmtree(cluster.get_data_directory(node_id))
    cluster.start_nodes(*EMPTIED_IDS)
    time.sleep(3)
    report_result(
        wait_until(is_healthy_or_explained, 15), cluster.get_status()["shards"][0]["problem"]
    )
