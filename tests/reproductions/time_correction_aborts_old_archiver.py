"""An archiver of 0.4.0 aborts at every start once a node of 0.5.0 has corrected a cut's time.

Promise (docs/upgrade.md): old archivers and commands work until they are upgraded, which follows
the rise of the cluster version.
Trigger: the wall clock of the only node steps forward by 2 s, and the operator confirms it. A
suspended leader of several nodes has the same effect.
Cause: at cluster version 5, CutDetail (src/shard/state/entry.h) has a correction in the middle of
its fields, which 0.4.0 cannot decode.
ROLLING_RELEASE_DIRECTORY names a built checkout of 0.4.0. --new-archiver uses it only to export.
--control leaves the clock alone.
"""

import os
import re
import sys
import time
from pathlib import Path

import report_support
from known_support import IS_CONTROL, SmallCluster, require_reply
from report_support import Client, Request, report_result, wait_until

OLD_BINARY = Path(os.environ["ROLLING_RELEASE_DIRECTORY"], "build/bin/tandemkv")


def call_with_binary(binary, function, *arguments):
    report_support.BINARY = binary
    try:
        return function(*arguments)
    finally:
        report_support.BINARY = report_support.CURRENT_BINARY


def start_archiver():
    binary = report_support.CURRENT_BINARY if "--new-archiver" in sys.argv else OLD_BINARY
    return call_with_binary(binary, cluster.spawn_process, "archiver", "archive", "run", url)


def wait_for_cuts():
    def get_last_cut():
        output = cluster.run_program("archive", "status", url).stdout
        return max(map(int, re.findall(r"cut:(\d+)", output)), default=0)

    expected_number = get_last_cut() + 5
    wait_until(lambda: archiver.poll() is not None or get_last_cut() >= expected_number, 30)


with SmallCluster(1, 1, shard_count=1) as cluster:
    cluster.start_cluster()
    (cluster.directory / "archive").mkdir()
    url = f"file://{cluster.directory / 'archive'}"
    archiver = start_archiver()
    wait_for_cuts()
    assert archiver.poll() is None, cluster.read_log("archiver")
    cluster.set_faults(1, clock_offset_seconds=0 if IS_CONTROL else 2)
    time.sleep(3)
    cluster.require_command("clock", "confirm")
    with Client(cluster.config) as client:
        require_reply(client, Request().set_field("player:1", "coins", "1"))
    wait_for_cuts()
    if archiver.poll() is not None:
        archiver = start_archiver()
        wait_for_cuts()
    print(cluster.read_log("archiver"))
    result = call_with_binary(
        OLD_BINARY, cluster.run_program, "export", "--archive", url, "--at", "latest"
    )
    report_result(
        archiver.poll() is None and "player:1" in result.stdout,
        f"archiver's exit status={archiver.poll()}; old export: {result.returncode} "
        f"{result.stdout!r} {result.stderr!r}",
    )
