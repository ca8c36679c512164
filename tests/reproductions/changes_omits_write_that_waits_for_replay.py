"""`changes` omits an acknowledged write that waits for a readable copy of its record, and exits 0.

Promise: without --follow, `changes` prints every write that was acknowledged before its start.
Steps, with 3 nodes and 1 shard that node 1 leads:
1. Invert one byte of the value of one record on the disks of nodes 2 and 3.
2. Throttle the replication. Increment a field of that record, which completes on the fast path.
3. Kill node 1, and wait until another record is served. Run `changes` for the first record.
Expected: it prints the increment, or fails. Got: exit status 0, without the increment or a gap.
--control inverts no byte.
"""

import os
import subprocess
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
    for node_id in () if "--control" in sys.argv else (2, 3):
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
    reply = session.execute_request(Request().increment_field("damaged", "coins", 1))
    assert reply.used_fast_path, "the increment did not complete on the fast path"
    cluster.stop_nodes(1)
    assert wait_until(can_read_intact_record, 30), cluster.run_command("status").stdout
    try:
        result = cluster.run_command("changes", "--key", "damaged", "--since", "1h",
                                     timeout_seconds=20)
    except subprocess.TimeoutExpired:
        report_result(True, "changes waits")
    has_increment = '"coins"' in result.stdout
    report_result(has_increment or result.returncode != 0,
                  f"changes: exit_status={result.returncode} has_increment={has_increment} "
                  f"stderr={result.stderr!r}")
