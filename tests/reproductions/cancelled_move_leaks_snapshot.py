"""A node is added and then drained again while it receives the snapshot of a replica.

It then holds no replica of that shard, so it must delete what it has received, at the latest after
a restart.
"""

from store_support import SMALL_NODE, Accounts, get_store_bytes, run_checkpoint
from stress_support import MEBIBYTE, Cluster, report_result, wait_until

with Cluster(
    3, 1, SMALL_NODE | {"snapshot_bytes_per_second": "20MiB", "checkpoint_interval": "5s"}
) as cluster:
    accounts = Accounts(cluster, 12_000)
    accounts.run_load("load", concurrency=8)
    run_checkpoint(cluster)
    cluster.configure_node(4)
    cluster.start_node(4)
    assert wait_until(
        lambda: cluster.run_command("node", "add", 4, "--no-wait").returncode == 0, 20
    )
    cluster.run_command("node", "drain", 3, "--no-wait").check_returncode()
    assert wait_until(
        lambda: get_store_bytes(cluster, 4) > 200 * MEBIBYTE, 60
    ), "node 4 receives no snapshot"
    cluster.run_command("node", "undrain", 3, "--no-wait").check_returncode()
    cluster.run_command("node", "drain", 4).check_returncode()
    accounts.run_load("play", seconds=20, rate=500)
    cluster.stop_node(4)
    cluster.start_node(4)
    is_deleted = wait_until(lambda: get_store_bytes(cluster, 4) < 20 * MEBIBYTE, 40, 1)
    voters, store_mebibytes = (
        cluster.get_shard_values("voters")[0],
        get_store_bytes(cluster, 4) // MEBIBYTE,
    )
    assert 4 not in voters, f"voters={voters}"
report_result(
    is_deleted, f"the drained node 4 keeps {store_mebibytes} MiB of a shard with voters={voters}"
)
