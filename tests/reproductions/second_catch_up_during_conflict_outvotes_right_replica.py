"""If the right replica also catches up during a conflict, the wrong one and its copy outvote it.

Promise (docs/protocol.md, D4): copies of one defective replica do not outvote the intact ones.

Steps, with 3 nodes, 1 shard and a short scrub_interval:
1. Stop node 3. Write a balance, of which node 1 changes one digit, as a memory error would.
2. Let node 1 lead. A scrub reports a conflict. Start node 3, which gets the wrong entry from node
   1.
3. Kill node 2 while a client writes another record. Restart node 1, and start node 2.

Expected: the balance stays refused, or is right.
Got: nodes 1 and 3 outvote node 2, which is rebuilt. The healthy cluster has the wrong balance.
--control leaves out the writes of step 3.
"""

import signal
import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import Client, Request, report_result, try_request, wait_until


def write_other_record(client):
    return try_request(client, Request(timeout=2).increment_field("other", "coins", 1))


def is_reported_with_node_3():
    return "node 1, 3" in cluster.get_status()["shards"][0]["problem"]


with ConflictCluster(3, 1, scrub_interval="20s") as cluster:
    cluster.start_cluster()
    cluster.stop_nodes(3)
    cluster.write_balance()
    cluster.transfer_leadership(1)
    assert wait_until(cluster.has_conflict, 50)
    cluster.start_nodes(3)
    assert wait_until(is_reported_with_node_3, 30)
    with Client(cluster.config) as client:
        assert wait_until(lambda: not isinstance(write_other_record(client), Exception), 10)
        time.sleep(1)
        cluster.nodes[2].send_signal(signal.SIGSTOP)
        if "--control" not in sys.argv:
            assert not isinstance(write_other_record(client), Exception)
    cluster.stop_nodes(2)
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    cluster.start_nodes(1, 2)
    wait_until(cluster.is_healthy, 25)
    value = cluster.read_balance()
    print(cluster.run_command("status").stdout)
    report_result(not isinstance(value, bytes) or int(value) == BALANCE,
                  f"the read of {BALANCE} returns {value!r}")
