"""The map cancels a move that its shard has already completed. After a power loss the shard never
elects a leader.

Promises: after a power loss, a shard serves once all of its replicas are back.
Steps: four nodes, replica_count=3. `node add 4 --no-wait`. Just as a move completes, the operator
reverses it with `node drain 4 --no-wait`. During the moves back, all machines lose power (SIGKILL,
and the runtime directories are cleared), and all return. A move is cancelled between its last view
change and its report only in some attempts, so there are up to 16.
--control: the moves back finish before the power loss.
Expected: all records are readable within 15 s.
Got: a shard stays unavailable with every node up, and `shard vouch --all` releases nothing.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import (
    Client,
    FaultCluster,
    Request,
    TandemKVError,
    report_result,
    try_request,
    wait_until,
)

FOUNDER_COUNT = 3
NEW_NODE, ATTEMPT_COUNT = FOUNDER_COUNT + 1, 3 if "--control" in sys.argv else 16
KEYS = [f"player:{index}" for index in range(200)]


def count_unreadable_records(cluster):
    with Client(cluster.config, default_timeout=2) as client, ThreadPoolExecutor(100) as pool:
        return sum(
            isinstance(result, TandemKVError) or not result
            for result in pool.map(
                lambda key: try_request(client, Request().get_field(key, "save")), KEYS
            )
        )


for attempt in range(1, ATTEMPT_COUNT + 1):
    with FaultCluster(
        FOUNDER_COUNT,
        16,
        snapshot_bytes_per_second="1MiB",
        retained_wal_bytes=0,
        checkpoint_interval="1s",
    ) as cluster:
        cluster.start_cluster()
        cluster.write_accounts(len(KEYS), 100000)
        cluster.start_additional_node(NEW_NODE)
        cluster.require_command("node", "add", NEW_NODE, "--no-wait")
        deadline = time.monotonic() + 20
        while not any(
            "erases its replica" in cluster.read_log(node_id) for node_id in cluster.founder_ids
        ):
            assert time.monotonic() < deadline, "no move completes"
            time.sleep(0.001)
        cluster.require_command("node", "drain", NEW_NODE, "--no-wait")
        time.sleep(10 if "--control" in sys.argv else 0.2)
        cluster.stop_nodes(*cluster.nodes)
        for node_id in cluster.nodes:
            cluster.clear_runtime_directory(node_id)
        cluster.start_nodes(*cluster.nodes)
        if not wait_until(lambda: count_unreadable_records(cluster) == 0, 15):
            print(cluster.run_command("status").stdout)
            unreadable_count = count_unreadable_records(cluster)
            result = cluster.run_command("shard", "vouch", "--all", "--disk-is-current",
                                         "--former-machine-is-reset")
            print("shard vouch --all:", result.returncode, result.stdout, result.stderr)
            time.sleep(3)
            report_result(
                False,
                (
                    f"attempt {attempt}: {unreadable_count} of {len(KEYS)} records are unavailable"
                    f" with all nodes up, and {count_unreadable_records(cluster)} after the vouch"
                ),
            )
report_result(True, f"all records were readable in {ATTEMPT_COUNT} attempts")
