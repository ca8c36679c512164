"""Node 5 rebuilds on a new disk, whose writes then block. The operator runs `node replace 5 6`.

Correct: the healthy node 6 receives its replicas, and the command ends within 120 s.
"""

import shutil
import time

from report_support import FaultCluster, fetch_metric, report_result

with FaultCluster(memory_bytes=None) as cluster:
    cluster.start_cluster()
    cluster.write_accounts(
        15000
    )  # 45 MB per shard, which exceeds what a receiver buffers in memory.
    cluster.require_command("shard", "compare")  # Runs a checkpoint on every node.
    cluster.stop_nodes(5)
    shutil.rmtree(cluster.get_data_directory(5))
    cluster.start_nodes(5)
    deadline = time.monotonic() + 30
    while not any(fetch_metric(node_id, "sent_snapshot_bytes_total") for node_id in range(1, 5)):
        assert time.monotonic() < deadline, "no snapshot transfer started"
    cluster.set_faults(5, write_delay_us=-1)
    time.sleep(5)
    assert fetch_metric(5, "installed_snapshots_total") < 10, "node 5 has finished its rebuild"
    cluster.start_additional_node(6)
    replace_seconds = cluster.time_command("node", "replace", 5, 6, timeout_seconds=120)
    snapshot_count = int(fetch_metric(6, "installed_snapshots_total"))
    figure = f"replace_seconds={replace_seconds} snapshots_installed_on_new_node={snapshot_count}"
    if replace_seconds is None:
        cluster.stop_nodes(5)
        remove_seconds = cluster.time_command("node", "remove", 5, timeout_seconds=60)
        figure += f" seconds_after_killing_node_5={remove_seconds}"
    report_result(replace_seconds is not None, figure)
