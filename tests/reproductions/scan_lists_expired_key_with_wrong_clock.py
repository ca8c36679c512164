"""`scan` lists an expired key while a wrong clock cannot be outvoted.

Promise: `scan` prints unexpired keys; what depends on a clock that cannot be outvoted fails with
unavailable.
Steps: a record expires while 3 nodes are stopped. Start two of them, one with its clock an hour
behind. Run `scan`.
Expected: the key is not listed, or the scan fails as `get` does. Got: exit status 0, with the key.
--control: both clocks are right.
"""

import sys
import time

from report_support import FaultCluster, report_result, wait_until

with FaultCluster(node_count=3, shard_count=4) as cluster:
    cluster.start_cluster()
    cluster.require_command("set", "login:1", "server", "a")
    cluster.require_command("set-expiry", "login:1", 3000)
    cluster.stop_nodes(*cluster.founder_ids)
    time.sleep(5)
    cluster.set_faults(2, clock_offset_seconds=0 if "--control" in sys.argv else -3600)
    cluster.start_nodes(1, 2)
    assert wait_until(lambda: cluster.run_command("get", "login:2", "server").returncode == 2, 30)
    time.sleep(2)
    scan = cluster.run_command("scan")
    report_result(
        scan.returncode != 0 or not scan.stdout,
        f"scan exits with {scan.returncode}: {scan.stdout.split()}",
    )
