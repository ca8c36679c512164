"""Delayed requests of an interrupted `restore` take effect after its successful repeat.

Promise: a failed restore can be repeated with --overwrite, and then reproduces the records.
Steps, in a private network namespace: back up 20,000 small records and 40 lists. Start `restore
--overwrite`, drop the packets of its connections while it loads, and end it with SIGINT. Repeat
`restore --overwrite` on new connections, which succeeds. Stop dropping packets, so that the kernel
retransmits what the first command had sent.
Expected: all records equal those of the backup.
Got: the delayed requests delete restored records, or append list elements a second time.
--control: the first restore is interrupted in the same way, but no packet is dropped.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from report_support import (
    Client,
    FaultCluster,
    Request,
    enter_network_namespace,
    report_result,
    wait_until,
)

enter_network_namespace()
is_control = "--control" in sys.argv
RECORD_COUNT, LIST_COUNT, ELEMENT_COUNT, ATTEMPT_COUNT = 20000, 40, 1500, 10
ELEMENTS = [b"%d" % index for index in range(ELEMENT_COUNT)]


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def list_connections():
    """Returns (local port, remote port, unacknowledged bytes, inode) of each TCP socket."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return [
        (
            int(row[1].split(":")[1], 16),
            int(row[2].split(":")[1], 16),
            int(row[4].split(":")[0], 16),
            row[9],
        )
        for row in rows
    ]


def get_local_ports(process):
    inodes = {
        os.readlink(path)[len("socket:["):-1]
        for path in Path(f"/proc/{process.pid}/fd").iterdir()
    }
    return {port for port, _, _, inode in list_connections() if inode in inodes}


def count_differences(session):
    missing_count = wrong_list_count = 0
    for first_index in range(0, RECORD_COUNT, 1000):
        request = Request()
        for index in range(first_index, first_index + 1000):
            request.get_field(f"player:{index}", "coins")
        missing_count += sum(
            result.get_integer() != first_index + offset
            for offset, result in enumerate(session.execute_request(request).results)
        )
    for index in range(LIST_COUNT):
        reply = session.execute_request(Request().get_list_tail(f"chat:{index}", "lines", 65536))
        wrong_list_count += list(reply.results[0].elements) != ELEMENTS
    return missing_count, wrong_list_count


# Only over TCP does the kernel retransmit for a process that has exited.
with FaultCluster(node_count=3, shard_count=8, datagram_clients=False) as cluster:
    cluster.start_cluster()
    backup_path = cluster.directory / "game.backup"
    with Client(cluster.config, default_timeout=30) as client:
        session = client.open_session()
        for first_index in range(0, RECORD_COUNT, 1000):
            request = Request()
            for index in range(first_index, first_index + 1000):
                request.set_field(f"player:{index}", "coins", index)
            session.execute_request(request)
        for index in range(LIST_COUNT):
            request = Request()
            for element in ELEMENTS:
                request.append_element(f"chat:{index}", "lines", element, 65536)
            session.execute_request(request)
        cluster.require_command("backup", backup_path)

        delayed_attempt_count = 0
        for attempt in range(ATTEMPT_COUNT):
            # A disk latency of 40 ms makes the first restore last long enough to be interrupted.
            for node_id in cluster.founder_ids:
                cluster.set_faults(node_id, write_delay_us=40000)
            first_restore = cluster.spawn_process("restore", "restore", "--overwrite", backup_path)
            time.sleep(0.45 + 0.1 * (attempt % 4))
            first_restore.send_signal(signal.SIGSTOP)
            assert first_restore.poll() is None, "the first restore ended before its interruption"
            ports = get_local_ports(first_restore)
            time.sleep(0.3)  # The replies to its outstanding requests arrive.
            if not is_control:
                port_set = ", ".join(map(str, ports))
                run_nft(
                    "table inet outage { chain input { type filter hook input priority 0; "
                    f"tcp sport {{ {port_set} }} drop; tcp dport {{ {port_set} }} drop; }}; }}"
                )
            first_restore.send_signal(signal.SIGCONT)
            time.sleep(0.1)
            first_restore.send_signal(signal.SIGINT)
            for node_id in cluster.founder_ids:
                cluster.set_faults(node_id)
            try:
                first_restore.wait(timeout=5)
            except subprocess.TimeoutExpired:
                first_restore.kill()
                first_restore.wait()
            delayed_attempt_count += any(
                port in ports and byte_count > 1000 for port, _, byte_count, _ in list_connections()
            )
            repeat = cluster.run_command("restore", "--overwrite", backup_path)
            if repeat.returncode == 0:
                assert count_differences(session) == (0, 0), "the repeat itself left differences"
            if not is_control:
                run_nft("delete table inet outage")
            wait_until(
                lambda: not any(
                    port in ports and byte_count for port, _, byte_count, _ in list_connections()
                ),
                30,
            )
            time.sleep(1)
            if (
                repeat.returncode != 0
            ):  # A refusal while the first restore may still be active is acceptable.
                assert wait_until(
                    lambda: cluster.run_command("restore", "--overwrite", backup_path).returncode
                    == 0,
                    90,
                ), repeat.stderr
            missing_count, wrong_list_count = count_differences(session)
            if missing_count or wrong_list_count:
                report_result(
                    False,
                    (
                        f"after the successful repeat, {missing_count} of {RECORD_COUNT} records"
                        f" are missing and {wrong_list_count} of {LIST_COUNT} lists differ"
                    ),
                )
    assert is_control or delayed_attempt_count, "no interrupted restore had a request in flight"
    report_result(
        True,
        (
            f"all records equal the backup after {ATTEMPT_COUNT} interrupted and repeated restores,"
            f" {delayed_attempt_count} with delayed requests"
        ),
    )
