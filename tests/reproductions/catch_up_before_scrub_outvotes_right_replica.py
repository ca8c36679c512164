"""A replica that catches up from the log of a wrong leader before any scrub outvotes the right one.

Promise (docs/rules, D4): copies of one defective replica do not outvote the intact ones.

Steps, with 3 nodes, 1 shard and a short scrub_interval:
1. Stop node 3. Write a balance, of which node 1 changes one digit, as a memory error would.
2. Let node 1 lead. Start node 3, which gets the entry from the log of node 1. Wait for a scrub.

Expected: the balance is refused, or right. Got: nodes 1 and 3 outvote node 2.
--control leaves node 3 running.
"""

import sys

from conflict_support import BALANCE, ConflictCluster
from report_support import report_result, wait_until

with ConflictCluster(3, 1, scrub_interval="20s") as cluster:
    cluster.start_cluster(fault_location="message")
    absent_ids = () if "--control" in sys.argv else (3,)
    cluster.stop_nodes(*absent_ids)
    cluster.write_balance()
    cluster.transfer_leadership(1)
    cluster.start_nodes(*absent_ids)
    assert wait_until(lambda: cluster.has_conflict() or any(
        "is damaged" in cluster.read_log(node_id) for node_id in (1, 2)), 60)
    value = cluster.read_balance()
    report_result(not isinstance(value, bytes) or int(value) == BALANCE,
                  f"the read of {BALANCE} returns {value!r}")
