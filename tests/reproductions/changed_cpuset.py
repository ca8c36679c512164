"""The cpuset of a running node changes from two cores to two others, as with `docker update
--cpuset-cpus`.

fault_shim.c emulates the cgroup. The script needs five cores with numbers below 64, of which the
first two are idle. Correct: the node keeps running when players log in afterwards.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, FaultCluster, Request, count_outcomes, report_result, try_request

CORES = sorted(os.sched_getaffinity(0))
assert len(CORES) >= 5 and CORES[3] < 64, CORES
OLD_CORES, NEW_CORES = CORES[:2], CORES[2:4]
os.sched_setaffinity(0, CORES[2:])

with FaultCluster(memory_bytes=None) as cluster, ThreadPoolExecutor(50) as pool:
    cluster.start_cluster()
    cluster.write_accounts(1000)
    cluster.require_command("shard", "compare")  # Runs a checkpoint on every node.
    cluster.stop_nodes(1)
    os.sched_setaffinity(0, OLD_CORES)
    cluster.set_faults(1, cpuset_cores=OLD_CORES)
    cluster.start_nodes(1)
    os.sched_setaffinity(0, CORES[2:])
    time.sleep(15)
    assert cluster.get_leader_count(1) > 0
    node = cluster.nodes[1]
    loop_cores = sorted(os.sched_getaffinity(node.pid))
    cluster.set_faults(1, cpuset_cores=NEW_CORES)
    for thread_id in os.listdir(f"/proc/{node.pid}/task"):
        os.sched_setaffinity(int(thread_id), NEW_CORES)
    time.sleep(5)
    with Client(cluster.config) as client:
        counts = count_outcomes(
            pool.map(
                lambda index: try_request(client, Request().get_record(f"player:{index}")),
                range(1000),
            )
        )
    report_result(
        node.poll() is None,
        (
            f"exit_status={node.poll()} loop_cores_before={loop_cores} logins={counts} "
            f"last_log_line={cluster.read_log(1).splitlines()[-1]!r}"
        ),
    )
