"""A learner is promoted during a conflict before a scrub has told it, and serves a wrong value.

Promise (docs/rules, D4): without a majority version, a shard refuses the records that may
differ, and the operator chooses the version with `shard rebuild`.

Steps, with 4 nodes, 1 shard of 30 MB on nodes 1 to 3, and a short repair_delay:
1. Write a value. A preloaded library changes one byte of it on node 1, as a memory error would.
2. Give node 3 an empty directory. It gets a snapshot from node 1, and `status` reports a conflict.
3. Stop node 2, which has the only right value, for longer than repair_delay. Start it.
4. As soon as node 4 votes, kill node 2 and let node 4 lead. Start node 2.

Expected: the value stays refused, or is right.
Got: node 4 serves the wrong value, and removes node 2.
--control waits for a scrub with node 4 before it kills node 2.
"""

import shutil
import signal
import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import report_result, wait_until

with ConflictCluster(4, 1, 3, repair_delay="5s") as cluster:
    cluster.start_cluster()
    assert cluster.get_status()["shards"][0]["voters"] == [1, 2, 3]
    cluster.write_balance()
    cluster.write_accounts(1000)
    time.sleep(1)
    cluster.transfer_leadership(1)
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3)
    assert wait_until(cluster.has_conflict, 30)
    assert not isinstance(cluster.read_balance(), bytes)
    cluster.stop_nodes(2, signal_number=signal.SIGTERM)
    time.sleep(12)
    cluster.start_nodes(2)
    is_promoted = wait_until(lambda: 4 in cluster.get_status()["shards"][0]["voters"], 15)
    time.sleep(15 if "--control" in sys.argv else 0)
    cluster.stop_nodes(2)
    if is_promoted:
        cluster.transfer_leadership(4)
    time.sleep(8)
    cluster.start_nodes(2)
    wait_until(lambda: isinstance(cluster.read_balance(), bytes), 10)
    time.sleep(2)
    value = cluster.read_balance()
    print(cluster.run_command("status").stdout)
    report_result(not isinstance(value, bytes) or int(value) == BALANCE,
                  f"the read returns {value!r}")
