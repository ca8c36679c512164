"""A replica that the conversion could not read is not rebuilt, and `status --check` passes.

Promise: if a shard is unreadable in the conversion, its replica is rebuilt.
Steps: write 3,000 records to 3 nodes of release 0.1.0 (RELEASE_DIRECTORY). Stop them. Flip one bit
in a table file of a node that does not lead the only shard. Start 0.2.0, and wait for 30 s without
a request. Run `status --check`, then `shard compare`.
Expected: the replica has been rebuilt, so all three hashes agree.
Got: the node logs "cannot convert shard 0" and drops all of its cells, but reports the replica as
intact. `status --check` passes, no rebuild starts, and `shard compare` finds that the replica is
unreadable.
--control: no bit is flipped.
"""

import os
import sys
import time

from backup_support import run_with_old_client, select_release
from report_support import FaultCluster, report_result, wait_until

is_control = "--control" in sys.argv
LOADER_SOURCE = """
import os, sys
from tandemkv import Client, Request
with Client(sys.argv[1], default_timeout=30) as client:
    session = client.open_session()
    for first_index in range(0, 3000, 100):
        request = Request()
        for index in range(first_index, first_index + 100):
            request.set_field(f"player:{index}", "save", os.urandom(1000))
        session.execute_request(request)
"""

with FaultCluster(node_count=3, shard_count=1) as cluster:
    select_release(is_old=True)
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_health()
    run_with_old_client(LOADER_SOURCE, cluster.config)
    time.sleep(6)  # The preferred leader takes over.
    cluster.require_command("scan", "--limit", 1)  # Runs a checkpoint.
    leader_id = cluster.get_status()["shards"][0]["leader"]
    follower_id = max(set(cluster.founder_ids) - {leader_id})
    cluster.stop_nodes(*cluster.founder_ids)
    table_path = max(
        (cluster.get_data_directory(follower_id) / "store").glob("*.sst"), key=os.path.getsize
    )
    if not is_control:
        contents = bytearray(table_path.read_bytes())
        contents[len(contents) // 2] ^= 1
        table_path.write_bytes(contents)
    select_release(is_old=False)
    cluster.start_nodes(*(node_id for node_id in cluster.founder_ids if node_id != follower_id))
    assert wait_until(
        lambda: cluster.run_command("get-size", "player:1", "save").returncode == 0, 30
    )
    cluster.start_nodes(follower_id)
    time.sleep(30)
    assert is_control or "cannot convert shard" in cluster.read_log(follower_id), cluster.read_log(
        follower_id
    )
    is_healthy = cluster.is_healthy()
    comparison = cluster.run_command("shard", "compare")
    report_result(
        comparison.returncode == 0,
        (
            f"after 30 s: healthy={is_healthy}; shard compare exits with "
            f"{comparison.returncode}: {(comparison.stdout + comparison.stderr).strip()[-300:]}"
        ),
    )
