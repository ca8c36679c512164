"""A sole replica's disk from before a split has the child's records, and never serves them.

Promise: a vouched disk serves its records, also after a split.
Trigger: replica_count = 1. A node's disk is copied, its shard splits, and the copy is put back and
vouched for. No record has been written since the copy.
Cause: the map has the child, but the disk has neither its replica nor the split's entry, and
nothing repeats that entry.
--control does not split.
"""

import shutil
import time

from known_support import IS_CONTROL, SmallCluster
from membership_support import copy_directory
from report_support import report_result, wait_until

with SmallCluster(3, replica_count=1, shard_count=3) as cluster:
    cluster.start_cluster()
    cluster.write_coins(100, key_count=60)
    status = cluster.get_status()
    shard = next(shard for shard in status["shards"]
                 if shard["voters"] != status["metadata_shard"]["voters"])
    node_id = shard["voters"][0]
    data_directory, copy_path = cluster.get_data_directory(node_id), cluster.directory / "copy"
    cluster.terminate_nodes(node_id)
    copy_directory(data_directory, copy_path)
    cluster.start_nodes(node_id)
    cluster.require_health()
    if not IS_CONTROL:
        cluster.require_command("shard", "split", shard["shard"])
        cluster.require_health()
    cluster.stop_nodes(node_id)
    shutil.rmtree(data_directory)
    copy_path.rename(data_directory)
    cluster.clear_runtime_directory(node_id)
    cluster.start_nodes(node_id)
    cluster.wait_until_listening(node_id, 3)
    for _ in range(2):
        time.sleep(3)
        result = cluster.run_command("shard", "vouch", node_id, "--disk-is-current",
                                     "--former-machine-is-reset")
        print("vouch:", result.returncode, result.stdout.strip(), result.stderr.strip())
    wait_until(lambda: cluster.read_coins(60, 1) == {"100": 60}, 25)
    print(cluster.run_command("status").stdout[-1200:])
    counts = cluster.read_coins(60, 3)
    report_result(counts == {"100": 60}, f"reads of 60 records: {counts}")
