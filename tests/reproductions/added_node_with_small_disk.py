"""A sixth node is added whose file system is smaller than its share of the data. The other five
have ample space.

Correct: the move is refused or stops in time, so every write succeeds.
"""

import os
import subprocess
import time

from report_support import (
    Client,
    FaultCluster,
    Request,
    count_outcomes,
    enter_network_namespace,
    report_result,
    try_request,
)

enter_network_namespace()

with FaultCluster(shard_count=40, memory_bytes=None) as cluster:
    cluster.start_cluster()
    cluster.write_accounts(15000)
    small_disk = cluster.get_data_directory(6)
    small_disk.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=256m,mode=700", "tmpfs", small_disk], check=True
    )
    try:
        cluster.start_additional_node(6)
        add_seconds = cluster.time_command("node", "add", 6, timeout_seconds=40)
        outcomes = []
        with Client(cluster.config) as client:
            deadline = time.monotonic() + 40
            while (
                time.monotonic() < deadline
            ):  # Overwrites, so the amount of live data is constant.
                request = Request().set_field(
                    f"player:{len(outcomes) % 15000}", "save", os.urandom(30000)
                )
                outcomes.append(try_request(client, request))
                time.sleep(0.01)
        drain_seconds = cluster.time_command("node", "drain", 6, timeout_seconds=60)
    finally:
        subprocess.run(["umount", "--lazy", small_disk], check=True)
    counts = count_outcomes(outcomes)
    report_result(
        set(counts) == {"ok"},
        f"writes={counts} add_seconds={add_seconds} drain_seconds={drain_seconds}",
    )
