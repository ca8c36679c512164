"""A shard stays down if no running replica can read the record of a write that may have completed.

Promise: with no undamaged replica up, readable records are served, and no complete write is lost.
Steps, with 3 nodes and 1 shard that node 1 leads:
1. Store 200 records, and invert one byte of the value of one record on the disks of nodes 2 and 3.
2. Throttle the replication. Increment a field of that record, which completes on the fast path.
3. Kill node 1. Read another record for 20 s. Start node 1, and read the field.
Expected: the other record is served, and the field has the increment.
Got: no leader serves, since none can replay the increment.
--control sends the increment to an intact record.
"""

import sys

from report_support import Client, report_result, wait_until
from unreplayed_support import DamagedRecordCluster

with DamagedRecordCluster() as cluster:
    cluster.start_cluster()
    key = "other" if "--control" in sys.argv else "damaged"
    client = Client(cluster.config)
    cluster.kill_leader_after_increment(client, key)
    is_served = wait_until(cluster.can_read_intact_record, 20)
    print(cluster.run_command("status").stdout)
    cluster.start_nodes(1)
    has_increment = wait_until(lambda: cluster.read_field(key, "coins") == b"1", 30)
    report_result(is_served and has_increment,
                  f"an intact record: is_served={is_served}; has_increment={has_increment}")
