"""The writes of a second damaged shard trim the log that a waiting write depends on.

Promise (docs/rules, D7): while an intact voter is absent, a shard with writes that wait for a
readable copy keeps the log that this voter needs.
Steps, with 3 nodes, 2 shards that node 1 leads, and small limits on the retained log and WAL:
1. Invert one byte of records of both shards on the disks of nodes 2 and 3.
2. Throttle the replication. Increment a field of one record, which completes on the fast path.
3. Kill node 1. Write 120 MB to other records. Start node 1.
Expected: the record has the increment. Got: node 1 needs a snapshot of that shard for ever.
--control damages only the incremented record.
"""

import os
import sys
import time

from report_support import Client, Request, report_result, try_request, wait_until
from storage_support import StorageCluster, invert_bytes

VALUE = os.urandom(30000)
DAMAGED_KEYS = ["damaged", *(f"spare{index}" for index in range(6) if "--control" not in sys.argv)]


def has_increment():
    with Client(cluster.config) as reader:
        return try_request(reader, Request(timeout=2).get_field("damaged", "coins")) == b"1"


with StorageCluster(3, 2, retained_wal_bytes="16MiB", retained_log_bytes="4MiB",
                    history_bytes="16MiB", wal_segment_bytes="4MiB",
                    checkpoint_interval="3s") as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        for key in DAMAGED_KEYS:
            client.open_session().execute_request(Request().set_field(key, "save", VALUE))
    cluster.write_accounts(200)
    cluster.require_command("shard", "compare")  # Starts a checkpoint.
    time.sleep(2)
    cluster.stop_nodes(1, 2, 3)
    for path in cluster.list_store_files(2) + cluster.list_store_files(3):
        while path.is_file() and VALUE in path.read_bytes():
            invert_bytes(path, path.read_bytes().index(VALUE))
    cluster.start_nodes(1, 2, 3)
    cluster.require_health()
    for shard in (0, 1):
        cluster.require_command("shard", "transfer", shard, 1)
    client = Client(cluster.config)
    for index in range(20):  # The client then knows the views, and uses the witnesses.
        client.open_session().execute_request(Request().set_field(f"other{index}", "x", "x"))
    time.sleep(0.5)
    for shard in (0, 1):
        cluster.require_command("shard", "throttle", shard, 1)
    for index in range(40):
        client.open_session().execute_request(Request("causal").set_field(f"b{index}", "x", "x"))
    reply = client.open_session().execute_request(Request().increment_field("damaged", "coins", 1))
    assert reply.used_fast_path, "the increment took the slow path"
    cluster.stop_nodes(1)
    assert wait_until(lambda: "readable copy" in cluster.run_command("status").stdout, 30)
    for key in DAMAGED_KEYS:  # The replicas find the damage.
        try_request(client, Request(timeout=10).get_field(key, "save"))
    for index in range(4000):  # The shards may refuse them.
        try_request(client, Request().set_field(f"player:{index}", "save", os.urandom(30000)))
    time.sleep(10)  # Checkpoints release the WAL.
    cluster.start_nodes(1)
    is_repaired = wait_until(has_increment, 30)
    print(cluster.run_command("status").stdout)
    report_result(is_repaired, f"the acknowledged increment is readable: {is_repaired}")
