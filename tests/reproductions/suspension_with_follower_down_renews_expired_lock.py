"""A causal write renews an expired lock after a joint suspension, while one follower is down.

Promise: no request that starts after the deadline finds the record. docs/guarantees.md (Deadlines)
admits the behavior if the followers cannot elect a leader.
Trigger, with default settings: one of three nodes is down. The machines of a client and of the
leader are suspended together for 8 s, as two guests of one host. A lock had 5 s to live.
Cause: ClusterClock::get_max_hidden_suspension_ms counts the voters, and not those that run. The
remaining follower elects nobody, so the leader survives a suspension of any length.
--control keeps the follower running.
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
            Request().set_field("lock:1", "owner", "a").set_expiry("lock:1", 5)
        )
        session.execute_request(Request("causal").get_field("lock:1", "owner"))
        print("locked", flush=True)
        sys.stdin.readline()
        try:
            session.execute_request(
                Request("causal").require_equal("lock:1", "owner", "a").set_expiry("lock:1", 60)
            )
            print("renewed", flush=True)
        except TandemKVError as error:
            print(type(error).__name__, flush=True)
        sys.stdin.readline()
    sys.exit(0)

from partition_support import RoutedCluster

from known_support import IS_CONTROL
from report_support import report_result

SUSPENSION_SECONDS = 8

with RoutedCluster(3, 3, shard_count=1) as cluster:
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    time.sleep(3)
    leader_id = cluster.get_status()["shards"][0]["leader"]
    if not IS_CONTROL:
        cluster.stop_nodes(leader_id % 3 + 1)
        time.sleep(2)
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
    processes = {leader_id: cluster.nodes[leader_id], "client": client_process}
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
    time.sleep(4)
    owner = cluster.run_command("get", "lock:1", "owner").stdout.strip()
    report_result(
        not owner,
        f"renewal 3 s after the deadline: {outcome}; owner by a later strong read: {owner!r}",
    )
