"""`restore` can never finish when a commit takes 50 ms and one shard gets many small fields.

Promise: `restore` reproduces the records with any node and shard count, and a failed restore can be
repeated.
Steps: write one leaderboard record with 1,500,000 fields, and take a backup (about 33 MB). Create
an empty cluster whose disks take 50 ms per write, which `status --check` accepts. Run `restore`.
Expected: the restore completes, in about 80 s. No single request waits longer than 0.2 s for the
cluster.
Got: after 60 s it fails with "the restore is incomplete", because the command queues 32 MiB of
requests in one session and the timeout of 60 s of each request includes the wait in that queue.
Each repeat starts again and fails likewise.
--control: the disks have no added latency.
"""

import shutil
import sys
import time

from report_support import (
    Client,
    FaultCluster,
    Request,
    TandemKVError,
    report_result,
    try_request,
    wait_until,
)

is_control = "--control" in sys.argv
FIELD_COUNT = 1_500_000

with FaultCluster(node_count=3, shard_count=4) as cluster:
    cluster.start_cluster()
    backup_path = cluster.directory / "game.backup"
    with Client(cluster.config, default_timeout=30) as client:
        session = client.open_session()
        for first_index in range(0, FIELD_COUNT, 4000):
            request = Request()
            for index in range(first_index, first_index + 4000):
                request.set_field("rank", index, index % 1000)
            assert wait_until(
                lambda: not isinstance(try_request(client, request), TandemKVError), 30
            )
    cluster.require_command("backup", backup_path)
    cluster.stop_nodes(*cluster.founder_ids)
    for node_id in cluster.founder_ids:
        shutil.rmtree(cluster.get_data_directory(node_id))
        cluster.clear_runtime_directory(node_id)
    cluster.start_cluster()
    for node_id in cluster.founder_ids:
        cluster.set_faults(node_id, write_delay_us=0 if is_control else 50000)
    start_time = time.monotonic()
    restore = cluster.run_command("restore", backup_path, timeout_seconds=170)
    duration_seconds = time.monotonic() - start_time
    is_healthy = cluster.is_healthy()
    for node_id in cluster.founder_ids:
        cluster.set_faults(node_id)
    with Client(cluster.config, default_timeout=30) as client:
        counts = [
            client.open_session()
            .execute_request(Request().count_prefix("rank", digit))
            .results[0]
            .get_integer()
            for digit in range(10)
        ]
    report_result(
        restore.returncode == 0 and sum(counts) == FIELD_COUNT,
        (
            f"restore exited with {restore.returncode} after {duration_seconds:.0f} s;"
            f" {sum(counts)} of {FIELD_COUNT} fields; healthy={is_healthy};"
            f" {restore.stderr.strip().splitlines()[-1]}"
        ),
    )
