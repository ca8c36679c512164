"""With no undamaged replica up, readable records are served, and only the others get `unavailable`.

After any restart, the WAL still has a witness record of each shard's last strong write, although
that write has committed. The new leader loads its record before it notices that there is nothing to
replay. If that load fails, it never serves.

Steps, with 1 node, 1 shard and default settings:
1. Store 200 records, and take a checkpoint. Increment a field of player:0 strongly.
2. Wait 3 s, and stop the node cleanly with SIGTERM. Invert one byte of player:0's stored value, and
start the node.
3. Read player:7 for 20 s.

Expected: player:7 is served. Got: `leader 1 cannot commit yet`, for ever.
--control increments player:1 in step 1 instead, so that the damaged record is not the last one
written.
"""

import signal
import sys
import time

from report_support import Client, Request, report_result, try_request, wait_until
from storage_support import StorageCluster, invert_bytes

with StorageCluster(1, 1) as cluster:
    cluster.start_cluster()
    cluster.write_accounts(200)
    cluster.require_command("shard", "compare")  # Starts a checkpoint.
    time.sleep(1)
    with Client(cluster.config) as client:
        session = client.open_session()
        value = session.execute_request(Request().get_field("player:0", "save")).results[0].value
        session.execute_request(
            Request().increment_field(
                "player:1" if "--control" in sys.argv else "player:0", "coins", 1
            )
        )
        time.sleep(3)
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    [path] = [
        path
        for path in cluster.list_store_files(1)
        if path.is_file() and value in path.read_bytes()
    ]
    invert_bytes(path, path.read_bytes().index(value))
    cluster.start_nodes(1)
    client = Client(cluster.config)

    def read_intact_record():
        return try_request(client, Request(timeout=2).get_field("player:7", "save"))

    is_served = wait_until(lambda: isinstance(read_intact_record(), bytes), 20)
    report_result(
        is_served,
        (
            f"an intact record: is_served={is_served}, "
            f"problem={cluster.get_status()['shards'][0]['problem']!r}"
        ),
    )
