"""A shard stays down if no running replica can read the record of a write that may have completed.

Promise: with no undamaged replica up, readable records are served.
Steps, with 3 nodes and 1 shard that node 1 leads:
1. Store 200 records, and invert one byte of the value of one record on the disks of nodes 2 and 3.
2. Pause node 1. Send a strong increment to that record, which both witnesses accept. Kill node 1.
3. Read another record for 20 s.
Expected: it is served. Got: no leader serves, since none can replay the increment.
--control sends the increment to an intact record.
"""

import os
import signal
import sys
import time

from report_support import Client, Request, report_result, try_request, wait_until
from storage_support import StorageCluster, invert_bytes

VALUE = os.urandom(30000)


def can_read_intact_record():
    with Client(cluster.config) as reader:
        return isinstance(
            try_request(reader, Request(timeout=2).get_field("player:7", "save")), bytes)


with StorageCluster(3, 1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        client.open_session().execute_request(Request().set_field("damaged", "save", VALUE))
    cluster.write_accounts(200)
    cluster.require_command("shard", "compare")  # Starts a checkpoint.
    time.sleep(2)
    cluster.stop_nodes(1, 2, 3)
    for node_id in (2, 3):
        paths = [path for path in cluster.list_store_files(node_id)
                 if path.is_file() and VALUE in path.read_bytes()]
        assert paths, f"node {node_id} has not stored the value"
        for path in paths:
            invert_bytes(path, path.read_bytes().index(VALUE))
    cluster.start_nodes(1, 2, 3)
    cluster.require_health()
    cluster.require_command("shard", "transfer", 0, 1)
    client = Client(cluster.config)
    session = client.open_session()
    for _ in range(3):  # The client then knows the view, and uses the witnesses.
        session.execute_request(Request().increment_field("other", "coins", 1))
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    key = "other" if "--control" in sys.argv else "damaged"
    try_request(client, Request(timeout=0.2).increment_field(key, "coins", 1))
    cluster.stop_nodes(1)
    is_served = wait_until(can_read_intact_record, 20)
    print(cluster.run_command("status").stdout)
    report_result(is_served, f"an intact record: is_served={is_served}")
