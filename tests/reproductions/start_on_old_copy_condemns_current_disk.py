"""One start on an old copy makes the node reject its current disk, although the copy never served.

Promise: the marker proves a current disk; docs/operations.md, Status ("start those nodes on their
own disks").
Steps: three nodes. Copy the directories of nodes 1 and 2. Write coins=100 strongly, and stop all
nodes. Start nodes 1 and 2 on the copies, at the usual path; they report an old disk, and nothing
serves. Stop them, put the current directories back, and start all nodes.
Expected: a read returns 100, if necessary after `shard vouch`.
Got: the start on the copy has moved the marker, so the current disks are excluded for good.
--control does not start the nodes on the copies.
"""

import subprocess
import time

from report_support import report_result
from review_support import IS_CONTROL, ReviewCluster

with ReviewCluster(3, 3) as cluster:

    def exchange_directories():
        for node_id in (1, 2):
            directory, other = (
                cluster.get_data_directory(node_id),
                cluster.directory / f"other-{node_id}",
            )
            directory.rename(cluster.directory / "volume")
            other.rename(directory)
            (cluster.directory / "volume").rename(other)

    cluster.start_cluster()
    cluster.write_coins(1)
    cluster.stop_nodes(1, 2, 3)
    for node_id in (1, 2):
        subprocess.run(
            [
                "cp",
                "-a",
                cluster.get_data_directory(node_id),
                cluster.directory / f"other-{node_id}",
            ],
            check=True,
        )
    cluster.start_cluster()
    cluster.write_coins(100)
    cluster.stop_nodes(1, 2, 3)
    exchange_directories()
    if not IS_CONTROL:
        cluster.start_nodes(1, 2, 3)
        time.sleep(4)
        cluster.stop_nodes(1, 2, 3)
    exchange_directories()
    cluster.start_nodes(1, 2, 3)
    report_result(cluster.wait_for_coins(b"100"), cluster.describe_first_shard())
