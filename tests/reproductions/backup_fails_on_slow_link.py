"""`backup` always fails over a link of 20 Mbit/s if the shards have large values.

Promise: a backup of a healthy cluster succeeds, and continues if a node fails.
Steps, in a private network namespace: write 40 values of 4 MiB to 16 shards. Limit new connections
to 20 Mbit/s with tc; the links between the nodes have no limit. Run `backup`.
Expected: it completes in about 75 s.
Got: it asks 16 shards for a chunk at once, and gives all replies 15 s together. It then discards
each node as failed, and ends with "no replica holds the snapshot".
--control: the limit is 300 Mbit/s.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from report_support import (
    Client,
    FaultCluster,
    Request,
    TandemKVError,
    enter_network_namespace,
    report_result,
    try_request,
    wait_until,
)

enter_network_namespace()
rate = "300mbit" if "--control" in sys.argv else "20mbit"


def run_tc(arguments):
    subprocess.run(["tc", *arguments.split()], check=True)


with FaultCluster(node_count=3, shard_count=16, memory_bytes=None) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=30) as client:
        for index in range(40):
            request = Request().set_field(f"player:{index}", "save", os.urandom(4 << 20))
            assert wait_until(
                lambda: not isinstance(try_request(client, request), TandemKVError), 30
            )
    cluster.require_health()
    # The ports of the existing sockets identify the packets between nodes, and the requests to
    # nodes.
    ports = {
        int(line.split()[1].split(":")[1], 16)
        for line in Path("/proc/net/tcp").read_text().splitlines()[1:]
    }
    run_tc("qdisc add dev lo root handle 1: htb default 2")
    run_tc("class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 70000")
    run_tc(
        f"class add dev lo parent 1: classid 1:2 htb rate {rate} burst 70000 cburst 70000 quantum"
        " 70000"
    )
    run_tc("qdisc add dev lo parent 1:2 bfifo limit 400000")
    for port in ports:
        run_tc(
            f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1"
        )
    start_time = time.monotonic()
    backup = cluster.run_command("backup", cluster.directory / "game.backup", timeout_seconds=150)
    duration_seconds = time.monotonic() - start_time
    report_result(
        backup.returncode == 0,
        (
            f"backup exited with {backup.returncode} after {duration_seconds:.0f} s;"
            f" healthy={wait_until(cluster.is_healthy, 10)};"
            f" {backup.stderr.strip().splitlines()[-1]}"
        ),
    )
