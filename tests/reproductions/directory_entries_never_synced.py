"""The entries of the data directory, wal/ and store/ are synced only by the process that creates
them.

Promise: acknowledged strong writes survive a power loss of every machine.
Steps: the first start of a node (replica_count=1) is killed between mkdir and the fsync of the
parent. Start it again, create the cluster and write 20 records. The machine then loses power, which
discards unsynced directory entries. --cluster-start: no other fault than the power loss. `cluster
start` creates a cluster of three nodes.
--control: no kill; with --cluster-start, the directories exist and are durable before the command.
Expected: all 20 records are readable.
Got: store/ is missing and the node does not start. After `cluster start`, the whole cluster is
missing.
"""

import os
import signal
import subprocess
import sys

from power_support import IS_CONTROL, KILL, PowerCluster
from report_support import (
    BASE_PORT,
    BINARY,
    Client,
    Request,
    count_outcomes,
    report_result,
    try_request,
)

values = {f"player:{index}": os.urandom(100) for index in range(20)}


def write_records(config):
    with Client(config) as client:
        assert count_outcomes(
            try_request(client, Request().set_field(key, "save", value))
            for key, value in values.items()
        ) == {"ok": len(values)}


def check_records(config):
    with Client(config) as client:
        lost_count = sum(
            try_request(client, Request().get_field(key, "save")) != value
            for key, value in values.items()
        )
    report_result(lost_count == 0, f"{lost_count} of {len(values)} acknowledged records are lost")


def test_killed_start(cluster):
    if not IS_CONTROL:
        # The fsync calls of the data directory follow mkdir of wal/ and of store/, and that of wal/
        # is between them.
        cluster.set_rule(KILL, "fsync", "/data-1", skip_count=2)
        cluster.start_nodes(1)
        assert cluster.nodes[1].wait(10) == -signal.SIGKILL
        print("last calls of the first start:", cluster.list_calls()[-2:])
    cluster.start_cluster()
    write_records(cluster.config)
    print(
        "discarded by the power loss:",
        cluster.lose_power(lambda kind, name: name in ("lock", "reserve")),
    )
    cluster.start_nodes(1)
    if not cluster.wait_for_startup(1):
        report_result(False, f"the node does not start: {cluster.read_last_log_line(1)}")
    check_records(cluster.config)


def test_cluster_start(cluster):
    directory = cluster.disk_root / "game"
    environment = {
        **cluster.make_environment("command"),
        "TANDEMKV_RUNTIME_DIRECTORY": str(cluster.get_runtime_directory(1)),
    }

    def run_cluster_command(*arguments):
        subprocess.run(
            [BINARY, "cluster", *map(str, arguments), "--data-directory", directory],
            env=environment,
            check=True,
            timeout=60,
            stdout=subprocess.DEVNULL,
        )

    start_arguments = (
        "start",
        "--nodes",
        3,
        "--shards",
        2,
        "--base-port",
        BASE_PORT + 1,
        "--set",
        "settings.memory_bytes=512MiB",
    )
    if IS_CONTROL:
        for node_id in (1, 2, 3):
            (directory / f"node-{node_id}").mkdir(parents=True)
    try:
        run_cluster_command(*start_arguments)
        write_records(directory / "cluster.toml")
        run_cluster_command("stop")
        discarded = cluster.lose_power(lambda kind, name: name in ("lock", "reserve"))
        print("discarded by the power loss:", discarded)
        run_cluster_command(*start_arguments)
        check_records(directory / "cluster.toml")
    finally:
        if directory.exists():
            run_cluster_command("stop")


with PowerCluster(trust_disks_after_reboot=True) as cluster:
    (test_cluster_start if "--cluster-start" in sys.argv else test_killed_start)(cluster)
