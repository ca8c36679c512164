"""One transient read error stops a shard for good while its quorum needs a snapshot.

Promise (docs/rules, D3): an unreadable replica that can read all of its cells recovers.
docs/operations.md, Damaged data: readable records are served.

Steps, with 3 nodes, 1 shard, and little retained log:
1. Stop node 3, and write more than the others retain. Kill node 2, as a lost machine.
2. Start node 3. Fail the reads of node 1 with EIO, only until it has logged the first error.
3. Wait. Restart nodes 1 and 3, and wait again.

Expected: node 1 sends its snapshot, since no byte is damaged, and the shard serves.
Got: node 1 stays unreadable, since the scrub that could clear that needs a commit. It sends no
snapshot and resigns again and again, although a majority with all data is up.
--control leaves out the read error.
"""

import sys
import time

from report_support import Client, Request, report_result, try_request, wait_until
from storage_support import StorageCluster


def can_read_record():
    with Client(cluster.config) as client:
        value = try_request(client, Request(timeout=2).get_field("player:7", "save"))
    return isinstance(value, bytes)


with StorageCluster(3, 1, retained_log_bytes="2MiB", retained_wal_bytes=0) as cluster:
    cluster.start_cluster()
    cluster.stop_nodes(3)
    cluster.write_accounts(300)
    cluster.stop_nodes(2)
    if "--control" not in sys.argv:
        cluster.set_storage_faults(1, read_error_rate=1, path_filter=".table")
    cluster.start_nodes(3)
    if "--control" not in sys.argv:
        assert wait_until(lambda: "is damaged" in cluster.read_log(1), 20)
        cluster.set_storage_faults(1)
    is_served = wait_until(can_read_record, 30)
    if not is_served:
        cluster.stop_nodes(1, 3)
        cluster.start_nodes(1, 3)
        time.sleep(1)
        is_served = wait_until(can_read_record, 20)
    print(cluster.run_command("status").stdout)
    report_result(is_served, f"is_served={is_served} at term="
                             f"{cluster.get_status()['shards'][0]['term']}")
