"""A replica that catches up from the log of a wrong leader ends a conflict with the wrong version.

Promise (docs/rules, D4): copies of one defective replica do not outvote the intact ones.
docs/operations.md: while `status` shows `replicas differ`, start any replica that is down.

Steps, with 3 nodes, 1 shard and a short scrub_interval:
1. Stop node 3. Write a balance, of which node 1 changes one digit, as a memory error would.
2. Let node 1 lead. A scrub finds the difference, and `status` reports a conflict.
3. Start node 3. It gets the entry from the log of node 1, and still counts as intact.

Expected: the balance stays refused, or is right.
Got: nodes 1 and 3 outvote node 2, which is rebuilt. The healthy cluster has the wrong balance.
--control stops node 3 after the write.
"""

import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import report_result, wait_until

is_control = "--control" in sys.argv
with ConflictCluster(3, 1, scrub_interval="20s") as cluster:
    cluster.start_cluster()
    if not is_control:
        cluster.stop_nodes(3)
    cluster.write_balance()
    if is_control:
        cluster.stop_nodes(3)
    cluster.transfer_leadership(1)
    assert wait_until(cluster.has_conflict, 50)
    assert not isinstance(cluster.read_balance(), bytes)
    cluster.start_nodes(3)
    wait_until(lambda: not cluster.has_conflict(), 20)
    time.sleep(5)
    value = cluster.read_balance()
    print(cluster.run_command("status").stdout)
    report_result(not isinstance(value, bytes) or int(value) == BALANCE,
                  f"the read of {BALANCE} returns {value!r}")
