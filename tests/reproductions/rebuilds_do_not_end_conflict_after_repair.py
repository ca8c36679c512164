"""Rebuilding each wrong replica in turn does not end a conflict once a repair has begun.

Promise (docs/operations.md, `replicas differ`): start any replica that is down, and run
`shard rebuild` for each node with the wrong version.

Steps, with 4 nodes, 1 shard on nodes 1 to 3, and a short repair_delay:
1. Write a value. A preloaded library changes one byte of it on node 1, as a memory error would.
2. Give node 3 an empty directory. It gets a snapshot from node 1, and `status` reports a conflict.
3. Stop node 2, which has the only right value, for longer than repair_delay. Start it.
4. Rebuild each other voter, at intervals of 5 s.

Expected: the shard serves the right value.
Got: the conflict stays. Node 2 never leads, so each rebuild copies the wrong version.
--control has a repair_delay of one hour.
"""

import shutil
import signal
import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import report_result, wait_until

with ConflictCluster(4, 1, 3, repair_delay="1h" if "--control" in sys.argv else "5s") as cluster:
    cluster.start_cluster()
    assert cluster.get_status()["shards"][0]["voters"] == [1, 2, 3]
    cluster.write_balance()
    cluster.transfer_leadership(1)
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3)
    assert wait_until(cluster.has_conflict, 30)
    assert not isinstance(cluster.read_balance(), bytes)
    cluster.stop_nodes(2, signal_number=signal.SIGTERM)
    time.sleep(12)
    cluster.start_nodes(2)
    time.sleep(5)
    for node_id in sorted(set(cluster.get_status()["shards"][0]["voters"]) - {2}):
        if cluster.has_conflict():
            cluster.require_command("shard", "rebuild", 0, node_id)
            time.sleep(5)
    wait_until(lambda: cluster.read_balance() == str(BALANCE).encode(), 20)
    value = cluster.read_balance()
    print(cluster.run_command("status").stdout)
    report_result(value == str(BALANCE).encode(), f"the read returns {value!r}")
