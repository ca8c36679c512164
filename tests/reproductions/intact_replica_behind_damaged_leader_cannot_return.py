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
"""

import os
import sys
import time

from report_support import Client, Request, report_result, try_request, wait_until
from storage_support import StorageCluster, invert_bytes

VALUE = os.urandom(30000)


def can_read_intact_record():
    with Client(cluster.config) as reader:
        return isinstance(
            try_request(reader, Request(timeout=2).get_field("player:7", "save")), bytes)


def has_increment():
    with Client(cluster.config) as reader:
        return try_request(reader, Request(timeout=2).get_field("damaged", "coins")) == b"1"


with StorageCluster(3, 1, retained_wal_bytes="16MiB", retained_log_bytes="4MiB",
                    history_bytes="16MiB", wal_segment_bytes="4MiB",
                    checkpoint_interval="3s") as cluster:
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
    time.sleep(0.5)
    cluster.require_command("shard", "throttle", 0, 1)
    for index in range(20):  # A backlog of 20 s.
        client.open_session().execute_request(Request("causal").set_field("backlog", "x", "x"))
    if "--committed" in sys.argv:
        cluster.require_command("shard", "throttle", 0)
    reply = session.execute_request(Request().increment_field("damaged", "coins", 1))
    assert reply.used_fast_path or "--committed" in sys.argv, "the increment took the slow path"
    time.sleep(1 if "--committed" in sys.argv else 0)
    cluster.stop_nodes(1)
    if wait_until(can_read_intact_record, 20) and "--control" not in sys.argv:
        try_request(client, Request(timeout=10).get_field("damaged", "save"))  # Finds the damage.
        for index in range(4000):  # The shard may refuse them.
            try_request(client, Request().set_field(f"player:{index}", "save", os.urandom(30000)))
    time.sleep(10)  # Checkpoints release the WAL.
    cluster.start_nodes(1)
    is_repaired = wait_until(has_increment, 30)
    print(cluster.run_command("status").stdout)
    report_result(is_repaired, f"the acknowledged increment is readable: {is_repaired}")
