"""`export --at T` holds a later write, if a suspended leader hands its shard over at once.

Promise: a restore to a time has no later write, and no single wrong clock changes an answer.
Trigger: failure_timeout = 10s. The leader's machine is suspended for 4 s. One of its two links
returns 2 s after the other. Meanwhile it takes a write, and then `shard transfer` moves the shard.
No node crashes. T is 0.5 to 3 s before that write.
Cause: only the same leader's later cuts correct an early one (LoggedCuts::update_correction).
--control omits the transfer.
"""

import datetime
import re
import signal
import time

from partition_support import RoutedCluster

from membership_support import IS_CONTROL
from report_support import Client, Request, report_result, wait_until

SUSPENSION_SECONDS = 4

with RoutedCluster(3, 3, shard_count=1, failure_timeout="10s") as cluster:
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    (cluster.directory / "archive").mkdir()
    url = f"file://{cluster.directory / 'archive'}"

    def get_last_cut():
        return max(
            map(
                int, re.findall(r"cut:(\d+)", cluster.run_program("archive", "status", url).stdout)
            ),
            default=0,
        )

    def wait_for_cuts():
        expected_number = get_last_cut() + 3
        assert wait_until(lambda: get_last_cut() >= expected_number, 30), cluster.read_log(
            "archiver"
        )

    cluster.spawn_process("archiver", "archive", "run", url)
    wait_for_cuts()
    with Client(cluster.config, default_timeout=20) as client:
        session = client.open_session()
        session.execute_request(Request().set_field("player:1", "state", "intact"))
        time.sleep(2)
        leader_id = cluster.get_status()["shards"][0]["leader"]
        cluster.network.partition_nodes(
            [leader_id], [node_id for node_id in (1, 2, 3) if node_id != leader_id]
        )
        cluster.nodes[leader_id].send_signal(signal.SIGSTOP)
        time.sleep(SUSPENSION_SECONDS)
        offset_seconds = -SUSPENSION_SECONDS
        cluster.set_faults(
            leader_id, clock_offset_seconds=offset_seconds, monotonic_offset_seconds=offset_seconds
        )
        successor_id = leader_id % 3 + 1
        cluster.network.heal_links()
        cluster.network.partition_nodes([leader_id], [successor_id % 3 + 1])
        cluster.nodes[leader_id].send_signal(signal.SIGCONT)
        write_time = time.time()
        session.execute_request(Request().set_field("player:1", "state", "damaged"))
    time.sleep(1.2)
    if not IS_CONTROL:
        transfer = cluster.spawn_process("operator", "shard", "transfer", 0, successor_id)
    time.sleep(1)
    cluster.network.heal_links()
    assert IS_CONTROL or transfer.wait(30) == 0, cluster.read_log("operator")
    time.sleep(5)
    cluster.set_faults(
        leader_id, monotonic_offset_seconds=offset_seconds
    )  # NTP steps the wall clock.
    wait_for_cuts()
    wrong_seconds = []
    for earlier_seconds in (0.5, 1, 1.5, 2, 2.5, 3):
        time_text = datetime.datetime.fromtimestamp(
            write_time - earlier_seconds, datetime.timezone.utc
        ).isoformat()
        result = cluster.run_program("export", "--archive", url, "--at", time_text)
        print(
            f"{earlier_seconds} s before the write: exit_status={result.returncode} "
            f"{result.stdout.strip()}"
        )
        if result.returncode == 0 and "damaged" in result.stdout:
            wrong_seconds.append(earlier_seconds)
    report_result(not wrong_seconds, f"seconds_before_the_write_that_restore_it={wrong_seconds}")
