"""One of five nodes with four replicas each returns after an absence that exceeds the retained WAL.

Its disk is a third free, as docs/operations.md advises, so each snapshot fits on its own. The
shards accepted writes without the node, and must still do so after its return. Mounts tmpfs in a
private mount namespace.
"""
import time

from store_support import (
    SMALL_NODE,
    Accounts,
    SmallDiskCluster,
    describe_files,
    enter_mount_namespace,
    run_checkpoint,
)
from stress_support import report_result

DISK_MEBIBYTES, ACCOUNT_COUNT, RETURNING_NODE = 1024, 20_000, 5

enter_mount_namespace()
# The rate gives a snapshot a duration of seconds. A replica of 7.5 GB takes minutes.
with SmallDiskCluster(
    DISK_MEBIBYTES, 5, 4, SMALL_NODE | {"snapshot_bytes_per_second": "20MiB"}
) as cluster:
    accounts = Accounts(cluster, ACCOUNT_COUNT, all_strong=1)
    accounts.run_load("load", concurrency=4)
    run_checkpoint(cluster)
    time.sleep(5)
    assert cluster.wait_until_healthy(30)
    disk_mebibytes = cluster.ensure_free_third(RETURNING_NODE)
    free_mebibytes = cluster.get_free_mebibytes(RETURNING_NODE)
    print(describe_files(cluster, RETURNING_NODE))
    cluster.stop_node(RETURNING_NODE)
    accounts.run_load(
        "play", count=16_000, writes_per_login=0, concurrency=8
    )  # Only overwrites saves.
    run_checkpoint(cluster)
    cluster.start_node(RETURNING_NODE)
    results = []
    for index in range(60):
        time.sleep(1)
        results.append(
            cluster.run_command("increment", f"wallet:{index}", "coins", 1, "--timeout-ms", 1000)
        )
    assert any(
        "sends a snapshot" in cluster.read_log(node_id) for node_id in cluster.node_ids
    ), "no snapshot was sent"
    errors = [result.stderr.strip() for result in results if "disk_full" in result.stderr]
    print(cluster.run_command("status").stdout, *errors[-1:])
    final_free_mebibytes = cluster.get_free_mebibytes(RETURNING_NODE)
report_result(
    not errors,
    (
        f"{len(errors)} of 60 writes in 60 s were refused; the node had {free_mebibytes} of "
        f"{disk_mebibytes} MiB free at its return, and {final_free_mebibytes} at the end"
    ),
)
