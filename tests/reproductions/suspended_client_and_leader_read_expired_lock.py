"""A causal read finds a lock after its deadline.

Promise: no request that starts after the deadline finds the record. docs/guarantees.md (Deadlines)
admits the behavior for two wrong clocks.
Trigger: the machines of a client and of the leader are suspended together for 3 s, as two guests
of one host: their clocks stand still, and the leader gets no packet. A lock had 1.5 s to live.
The client has its own boot id, as on another machine.
Cause: X9 (src/client/time_anchor.cc) lets the client's clock replace the round between nodes.
--control suspends only the leader.
"""

import os
import signal
import subprocess
import sys
import time
import uuid

if "--client" in sys.argv:
    from report_support import Client, Request, TandemKVError

    with Client(sys.argv[-1]) as client:
        session = client.open_session()
        session.execute_request(
            Request().set_field("lock:1", "owner", "a").set_expiry("lock:1", 1.5)
        )
        session.execute_request(Request("causal").get_field("lock:1", "owner"))
        print("locked", flush=True)
        sys.stdin.readline()
        try:
            session.execute_request(Request("causal").require_equal("lock:1", "owner", "a"))
            print("found", flush=True)
        except TandemKVError as error:
            print(type(error).__name__, flush=True)
        sys.stdin.readline()
    sys.exit(0)

from partition_support import RoutedCluster

from known_support import IS_CONTROL
from report_support import report_result

SUSPENSION_SECONDS = 3

with RoutedCluster(3, 3, shard_count=1, failure_timeout="5s") as cluster:
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    time.sleep(3)
    leader_id = cluster.get_status()["shards"][0]["leader"]
    boot_id_path = cluster.directory / "boot_id"
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    client_process = subprocess.Popen(
        [
            "unshare",
            "--mount",
            "sh",
            "-c",
            'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"',
            boot_id_path,
            sys.executable,
            os.path.abspath(__file__),
            "--client",
            cluster.config,
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env=cluster.make_environment("client"),
    )
    cluster.child_processes.append(client_process)
    assert client_process.stdout.readline() == "locked\n"
    processes = {
        leader_id: cluster.nodes[leader_id],
        **({} if IS_CONTROL else {"client": client_process}),
    }
    cluster.network.partition_nodes([leader_id], set(cluster.founder_ids) - {leader_id})
    for process in processes.values():
        process.send_signal(signal.SIGSTOP)
    time.sleep(SUSPENSION_SECONDS)
    for name, process in processes.items():
        cluster.set_faults(
            name,
            clock_offset_seconds=-SUSPENSION_SECONDS,
            monotonic_offset_seconds=-SUSPENSION_SECONDS,
        )
        process.send_signal(signal.SIGCONT)
    client_process.stdin.write("\n")
    client_process.stdin.flush()
    time.sleep(0.05)
    cluster.network.heal_links()
    outcome = client_process.stdout.readline().strip()
    report_result(outcome != "found", f"read 1.5 s after the deadline: {outcome}")
