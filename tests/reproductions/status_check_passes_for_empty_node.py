#!/usr/bin/env python3
"""`status --check` passes for a moment after a node has started with an empty disk.

Promise (docs/operations.md): `--check` exits with 1 unless the cluster is healthy, and a follower
is `catching up` while it is unverified. An operator waits for it before the next machine.
Steps: on an idle cluster whose rebuilds take seconds, stop a node, and start it at once with an
empty directory and a disk that needs 30 ms per write. Run `status --check` until it passes, and
read the status again. Repeat that up to 12 times.
Expected: the rebuild is complete when the check passes.
Got: the check passes before the rebuild has begun. A script that then empties the next disk leaves
the shards without a majority.

--control: the first check starts a second after the node has joined.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result, wait_until

NODE_ID = 3
MAX_ROUND_COUNT = 12
MAX_DURATION_SECONDS = 80
POLLER_COUNT = 3
WRITE_DELAY_US = 30000


def poll_health(pass_times, deadline):
    while not pass_times and time.monotonic() < deadline:
        if cluster.is_healthy():
            pass_times.append(time.monotonic())


with MembershipCluster(node_count=3, shard_count=3, snapshot_bytes_per_second="1MiB") as cluster:
    cluster.start_cluster()
    cluster.write_accounts(150)
    cluster.set_faults(NODE_ID, write_delay_us=WRITE_DELAY_US)
    end_time = time.monotonic() + MAX_DURATION_SECONDS
    for round_number in range(1, MAX_ROUND_COUNT + 1):
        cluster.terminate_nodes(NODE_ID)
        shutil.rmtree(cluster.get_data_directory(NODE_ID))
        cluster.start_nodes(NODE_ID)
        if IS_CONTROL:
            assert wait_until(
                lambda: cluster.read_log(NODE_ID).count("now belongs to") > round_number, 30)
            time.sleep(1)
        pass_times = []
        with ThreadPoolExecutor(POLLER_COUNT) as pool:
            for _ in range(POLLER_COUNT):
                pool.submit(poll_health, pass_times, time.monotonic() + 40)
        assert pass_times, cluster.run_command("status").stdout
        time.sleep(0.5)
        problems = [shard["problem"] for shard in cluster.get_status()["shards"]]
        if any(f"rebuilding: node {NODE_ID}" in problem for problem in problems):
            report_result(False, f"round {round_number}: after the check had passed: {problems}")
        if time.monotonic() > end_time:
            break
    report_result(True, f"no check passed early in {round_number} rounds")
