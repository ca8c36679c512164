"""One follower has one flipped bit. Its disk holds one replica and is over a third free, as
docs/operations.md advises.

The two other replicas are intact, so the shard must accept writes, whether or not the rebuild fits
on the disk. Mounts tmpfs in a private mount namespace.
"""
import contextlib
import random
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

DISK_MEBIBYTES, ACCOUNT_COUNT = 1024, 17_000


def flip_bit(path):
    with open(path, "r+b") as table_file:
        offset = table_file.seek(table_file.seek(0, 2) * 3 // 4)
        old_bytes = table_file.read(1)
        table_file.seek(offset)
        table_file.write(bytes(byte ^ 1 for byte in old_bytes))


enter_mount_namespace()
with SmallDiskCluster(DISK_MEBIBYTES, 3, 1, SMALL_NODE) as cluster:
    accounts = Accounts(cluster, ACCOUNT_COUNT)
    accounts.run_load("load", concurrency=4)
    run_checkpoint(cluster)
    time.sleep(5)
    follower = next(
        node_id for node_id in cluster.node_ids if node_id not in cluster.get_shard_leaders()
    )
    data_directory = cluster.get_data_directory(follower)
    assert cluster.wait_until_healthy(30)
    disk_mebibytes = cluster.ensure_free_third(follower)
    free_mebibytes = cluster.get_free_mebibytes(follower)
    print(describe_files(cluster, follower))
    # No read visits a spare file, or the blocks that a merge has moved.
    for _ in range(20):
        with contextlib.suppress(FileNotFoundError):  # A merge has replaced the table.
            flip_bit(random.choice(list((data_directory / "store").glob("*.table"))))
        cluster.run_command("shard", "compare")  # Reads every block, as the daily scrub does.
        if "is damaged" in cluster.read_log(follower):
            break
    assert "is damaged" in cluster.read_log(follower), "no read has met a flipped bit"
    results = []
    for index in range(60):
        results.append(
            cluster.run_command("increment", f"wallet:{index}", "coins", 1, "--timeout-ms", 1000)
        )
        time.sleep(1)
    errors = [result.stderr.strip() for result in results if result.returncode != 0]
    print(cluster.run_command("status").stdout, *errors[-1:])
    final_free_mebibytes = cluster.get_free_mebibytes(follower)
report_result(
    not errors,
    (
        f"{len(errors)} of 60 writes in 60 s failed; the follower had {free_mebibytes} of "
        f"{disk_mebibytes} MiB free before the rebuild, and {final_free_mebibytes} at the end"
    ),
)
