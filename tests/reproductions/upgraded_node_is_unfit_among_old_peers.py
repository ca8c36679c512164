#!/usr/bin/env python3
"""On machines that are equally short of CPU, the upgrade from 0.2.0 stops at its first node.

Promise (docs/operations.md): upgrade one node at a time, and wait for `status --check` after each.
A node is `short_of_cpu` only if its peers do not have that problem.
Steps: run three nodes of 0.2.0 under load, on one core that they share with busy processes.
Upgrade one node, and watch `status`.
Expected: the node is fit, like its peers.
Got: it is `short_of_cpu`, "against 0% at its peers", since 0.2.0 reports no wait for a CPU. It
hands over its leaderships, and `status --check` and `/health` fail while the load lasts.

PREVIOUS_RELEASE_DIRECTORY names a built checkout of 0.2.0.
--control: the old nodes are this build too.
"""

import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import report_support
from membership_support import IS_CONTROL, MembershipCluster
from report_support import BINARY, Client, Request, report_result, try_request

BUSY_PROCESS_COUNT = 6
OBSERVATION_SECONDS = 40
CORE_PREFIX = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]


def run_writer(client, index):
    while True:
        try_request(client, Request().increment_field(f"player:{index}", "coins", 1))


with MembershipCluster(node_count=3, shard_count=6) as cluster:
    if not IS_CONTROL:
        report_support.BINARY = (Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"]).resolve()
                                 / "build/bin/tandemkv")
    cluster.command_prefixes = dict.fromkeys(cluster.founder_ids, [*CORE_PREFIX, "nice", "-n", "5"])
    cluster.start_cluster()
    report_support.BINARY = BINARY
    cluster.child_processes += [
        subprocess.Popen([*CORE_PREFIX, sys.executable, "-c", "while True: pass"])
        for _ in range(BUSY_PROCESS_COUNT)]
    client = Client(cluster.config, default_timeout=10)
    for index in range(24):
        threading.Thread(target=run_writer, args=(client, index), daemon=True).start()
    cluster.terminate_nodes(1)
    cluster.start_nodes(1)
    cluster.wait_until_listening(1, 2)
    problems = []
    for _ in range(OBSERVATION_SECONDS):
        time.sleep(1)
        node = cluster.get_status()["nodes"][0]
        if node["fitness"] == "short_of_cpu":
            problems.append(node["fitness_problem"])
    report_result(len(problems) < OBSERVATION_SECONDS / 2,
                  f"node 1 was unfit in {len(problems)} of {OBSERVATION_SECONDS} samples "
                  f"{problems[-1:]}")
