"""During a conflict, a snapshot of the wrong version replaces the only right replica.

Promise (docs/protocol.md, D4): copies of one defective replica do not outvote the intact ones.

Steps, with 3 nodes, 1 shard, a short scrub_interval and retained_wal_bytes = 0:
1. Stop node 3. Write a balance, of which node 1 changes one digit, as a memory error would.
2. Let node 1 lead. A scrub reports a conflict. Start node 3, which gets the entry from node 1.
3. Stop node 2. Restart the others, one at a time. Start node 2.

Expected: the balance stays refused, or is right.
Got: node 2 gets a snapshot. The healthy cluster has the wrong balance.
--read-error replaces step 3 by a transient read error on node 2, and uses the default retention.
--control uses the default retention.
"""

import signal
import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import fetch_metric, report_result, wait_until

with ConflictCluster(3, 1, scrub_interval="20s", checkpoint_interval="2s",
                     retained_wal_bytes=None if sys.argv[1:] else 0) as cluster:
    cluster.start_cluster()
    cluster.stop_nodes(3)
    cluster.write_balance()
    cluster.write_accounts(50)
    cluster.transfer_leadership(1)
    assert wait_until(cluster.has_conflict, 50)
    cluster.start_nodes(3)
    assert wait_until(lambda: "node 1, 3" in cluster.get_status()["shards"][0]["problem"], 30)
    if "--read-error" in sys.argv:
        cluster.set_storage_faults(2, read_error_rate=1, path_filter=".table")
        assert wait_until(lambda: "is damaged" in cluster.read_log(2), 40)
        cluster.set_storage_faults(2)
    else:
        cluster.stop_nodes(2)
        for node_id in (1, 3, 1):
            time.sleep(3)
            cluster.stop_nodes(node_id, signal_number=signal.SIGTERM)
            cluster.start_nodes(node_id)
        time.sleep(3)
        cluster.start_nodes(2)
    wait_until(cluster.is_healthy, 25)
    value = cluster.read_balance()
    print(cluster.run_command("status").stdout)
    print("snapshots of node 2:", fetch_metric(2, "installed_snapshots_total"))
    report_result(not isinstance(value, bytes) or int(value) == BALANCE,
                  f"the read of {BALANCE} returns {value!r}")
