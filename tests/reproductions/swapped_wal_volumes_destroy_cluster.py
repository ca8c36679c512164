"""One start with the `wal/` volumes of two nodes exchanged destroys both disks.

Promise: a node refuses a disk that is not its own; docs/operations.md, Status ("start those nodes
on their own disks").
Steps: three nodes. Write coins=100 strongly, and cut the power. Nodes 1 and 2 start with each
other's `wal/` for 4 s, as when two volumes are attached in the wrong order. Cut the power again,
correct the volumes, and start all nodes.
Expected: a read returns 100, if necessary after `shard vouch`. A refusal of the first start is
right too.
Got: each node has recycled the other's WAL and overwritten its own cursor. The shard never serves
again.
--control exchanges the `store/` volumes instead, which the nodes refuse without a change.
"""

import time

from report_support import report_result
from review_support import IS_CONTROL, ReviewCluster

with ReviewCluster(3, 3) as cluster:

    def exchange_volumes():
        first, second = (
            cluster.get_data_directory(node_id) / ("store" if IS_CONTROL else "wal")
            for node_id in (1, 2)
        )
        first.rename(cluster.directory / "volume")
        second.rename(first)
        (cluster.directory / "volume").rename(second)

    cluster.start_cluster()
    cluster.write_accounts(100)
    cluster.write_coins(100)
    cluster.cut_power()
    exchange_volumes()
    cluster.start_nodes(1, 2, 3)
    time.sleep(4)
    cluster.cut_power()
    exchange_volumes()
    cluster.start_nodes(1, 2, 3)
    report_result(cluster.wait_for_coins(b"100"), cluster.describe_first_shard())
