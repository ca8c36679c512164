"""docs/disk-format.md, Errors: if both copies of the metadata are damaged while the node runs, "it
is written again from memory". readable records are served, and nothing is erased.

The rewrite leaves the damaged table in the metadata partition, and does not write the keys that are
absent. The next start looks those keys up in the damaged table.

Steps, with 1 node (or --replicated: 3 nodes, of which node 1 is damaged):
1. Write records through several checkpoints, so that the metadata tables have been merged once.
2. Damage both copies of the oldest metadata table while the node runs.
3. Write through more checkpoints, until the node logs that it replaces the metadata from its
memory.
4. Wait for `status --check`, stop the node with SIGTERM, and start it.

Expected: the node starts, and serves all records from its store.
Got: the only node never starts again. With --replicated, it sets its whole store aside.
--control leaves out step 2.
"""

import signal
import sys
import time

from report_support import report_result, wait_until
from storage_support import StorageCluster, invert_bytes

is_control = "--control" in sys.argv
node_count = 3 if "--replicated" in sys.argv else 1
ACCOUNT_COUNT = 50


def run_checkpoints(checkpoint_count):
    for _ in range(checkpoint_count):
        cluster.write_accounts(ACCOUNT_COUNT, value_bytes=1000)
        cluster.require_command("shard", "compare")  # Starts a checkpoint.


with StorageCluster(node_count, 4) as cluster:
    cluster.start_cluster()
    run_checkpoints(12)
    time.sleep(1)
    if not is_control:
        copy_path = cluster.list_store_files(1, "*.copy")[0]
        for path in copy_path, copy_path.with_suffix(".table"):
            invert_bytes(path, 0, 4096)
        for _ in range(20):
            run_checkpoints(1)
            if "replaces damaged metadata" in cluster.read_log(1):
                break
        else:
            raise AssertionError("the node has not found the damage")
    run_checkpoints(15)
    cluster.require_health()
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    cluster.start_nodes(1)
    wait_until(lambda: cluster.nodes[1].poll() is not None or cluster.is_healthy(), 30)
    exit_status = cluster.nodes[1].poll()
    quarantine_names = [path.name for path in cluster.get_data_directory(1).glob("store.corrupt-*")]
    print(
        *[
            line
            for line in cluster.read_log(1).splitlines()
            if "metadata" in line and "shard" not in line
        ][-3:],
        sep="\n",
    )
    report_result(
        exit_status is None and not quarantine_names,
        f"after the restart: exit_status={exit_status}, set aside: {quarantine_names}",
    )
