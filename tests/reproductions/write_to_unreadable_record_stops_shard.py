"""With no undamaged replica up, readable records are served, and only the others get `unavailable`.

Witnesses accept a strong write without reading its record. The leader's read fails, so it hands
over. Each successor must replay the write, fails to read the record too, never serves and resigns.
The witness record is never dropped.

Steps, with 3 nodes, 1 shard and default settings:
1. Store 200 records, take a checkpoint, and stop the nodes.
2. Invert one byte of the value of one record on each disk, and start the nodes.
3. Read the other records. Send one strong increment to the damaged record.
4. Read the other records for 30 s. Restart all nodes, and read them again.

Expected: the other records are served.
Got: the shard elects leaders for ever and serves nothing, also after the restart.
--control reads the damaged record in step 3, instead of writing to it. --distinct damages another
record on each disk, so that each has two intact copies, and writes to all three.
"""

import os
import sys
import time

from report_support import Client, Request, report_result, try_request, wait_until
from storage_support import StorageCluster, invert_bytes

is_control = "--control" in sys.argv
damaged_keys = {
    node_id: f"damaged:{node_id if '--distinct' in sys.argv else 0}" for node_id in (1, 2, 3)
}
damaged_values = {key: os.urandom(30000) for key in damaged_keys.values()}


def can_read_intact_record():
    with Client(cluster.config) as reader:
        return isinstance(
            try_request(reader, Request(timeout=2).get_field("player:7", "save")), bytes
        )


with StorageCluster(3, 1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        for key, value in damaged_values.items():
            client.open_session().execute_request(Request().set_field(key, "save", value))
    cluster.write_accounts(200)
    cluster.require_command("shard", "compare")  # Starts a checkpoint.
    time.sleep(2)
    cluster.stop_nodes(1, 2, 3)
    for node_id in cluster.founder_ids:
        value = damaged_values[damaged_keys[node_id]]
        paths = [
            path
            for path in cluster.list_store_files(node_id)
            if path.is_file() and value in path.read_bytes()
        ]
        assert paths, f"node {node_id} has not stored the value"
        for path in paths:
            invert_bytes(path, path.read_bytes().index(value) + 100 * node_id)
    cluster.start_nodes(1, 2, 3)
    cluster.require_health()
    time.sleep(7)  # The preferred leader has returned.
    assert can_read_intact_record()
    client = Client(cluster.config)
    session = client.open_session()
    for _ in range(3):  # The client then knows the view, and uses the witnesses.
        session.execute_request(Request().increment_field("other", "coins", 1))
    request = Request()
    for key in damaged_values:
        request = (
            request.get_field(key, "save")
            if is_control
            else request.increment_field(key, "coins", 1)
        )
    print("the request for the damaged record:", str(try_request(client, request))[:200])
    is_served = wait_until(can_read_intact_record, 30)
    status = cluster.run_command("status").stdout
    term = cluster.get_status()["shards"][0]["term"]
    cluster.stop_nodes(1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    is_served_after_restart = wait_until(can_read_intact_record, 15)
    print(status)
    report_result(
        is_served and is_served_after_restart,
        (
            f"an intact record: is_served={is_served} at term={term}, "
            f"is_served_after_restart={is_served_after_restart}"
        ),
    )
