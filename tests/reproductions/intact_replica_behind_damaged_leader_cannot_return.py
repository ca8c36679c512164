"""The only intact replica can never return once a damaged leader has trimmed its WAL.

Promise: with `damaged data`, starting the other replicas repairs the shard, and writes that wait
for a readable copy take effect once a replica can read their records.
Steps, with 3 nodes, 1 shard that node 1 leads, and small limits on the retained log and WAL:
1. Invert one byte of the value of one record on the disks of nodes 2 and 3.
2. Throttle the replication. Increment a field of that record, which completes on the fast path.
3. Kill node 1. Write 120 MB to other records, if the shard is served. Start node 1.
Expected: the record has the increment. Got: node 1 needs a snapshot, which a damaged leader never
sends, so the record and the increment stay unavailable.
--control leaves out the 120 MB. --committed lets the increment commit before step 3.
--late-damage moves step 1 behind the 120 MB.
"""

import os
import sys
import time

from report_support import Client, Request, report_result, try_request, wait_until
from unreplayed_support import DamagedRecordCluster

with DamagedRecordCluster(retained_wal_bytes="16MiB", retained_log_bytes="4MiB",
                          history_bytes="16MiB", wal_segment_bytes="4MiB",
                          checkpoint_interval="3s") as cluster:
    cluster.start_cluster(is_damaged="--late-damage" not in sys.argv)
    client = Client(cluster.config)
    cluster.kill_leader_after_increment(client, is_committed="--committed" in sys.argv)
    if wait_until(cluster.can_read_intact_record, 20) and "--control" not in sys.argv:
        try_request(client, Request(timeout=10).get_field("damaged", "save"))  # Finds the damage.
        for index in range(4000):  # The shard may refuse them.
            try_request(client, Request().set_field(f"player:{index}", "save", os.urandom(30000)))
    time.sleep(10)  # Checkpoints release the WAL.
    if "--late-damage" in sys.argv:
        cluster.damage_record()
    cluster.start_nodes(1)
    is_repaired = wait_until(lambda: cluster.read_field("damaged", "coins") == b"1" and
                             isinstance(cluster.read_field("damaged", "save"), bytes), 30)
    print(cluster.run_command("status").stdout)
    report_result(is_repaired, f"the record and its increment are readable: {is_repaired}")
