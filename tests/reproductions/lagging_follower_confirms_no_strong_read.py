"""Strong reads fail while the leader's only live follower catches up. Release 0.3.0 served them.

Promise: a minority of dead nodes fails no request. A strong read of a committed value needs the
leader and one round of probes.

Steps, with 3 nodes and 1 shard. snapshot_bytes_per_second=1MiB makes 20 MB take as long as 4 GB do
at the default rate.
1. Kill node 3, store 30 MB, and move the leadership from node 2 to node 1.
2. Start node 3, which catches up from the WAL, and kill node 2.
3. Send strong reads for 10 s, with a timeout of 2 s.

Expected: all succeed. Got: none does until node 3 has logged the view of the new term.
--control keeps node 1 as the leader from the start.
"""

import sys
import time

from report_support import Client, Request, count_outcomes, report_result, try_request, wait_until
from storage_support import StorageCluster


def transfer_leadership(node_id):
    cluster.require_command("shard", "transfer", 0, node_id)
    assert wait_until(lambda: cluster.get_leader_count(node_id) == 1, 20)


with StorageCluster(3, 1, snapshot_bytes_per_second="1MiB", retained_log_bytes="8MiB") as cluster:
    cluster.start_cluster()
    transfer_leadership(1 if "--control" in sys.argv else 2)
    cluster.require_health()
    cluster.stop_nodes(3)
    cluster.write_accounts(1000)
    transfer_leadership(1)
    cluster.start_nodes(3)
    time.sleep(3)
    cluster.stop_nodes(2)
    time.sleep(1)
    client = Client(cluster.config)
    outcomes = []
    end_time = time.monotonic() + 10
    while time.monotonic() < end_time:
        outcomes.append(try_request(client, Request(timeout=2).get_field("player:1", "coins")))
        time.sleep(0.1)
    print(cluster.run_command("status").stdout)
    counts = count_outcomes(outcomes)
    report_result(list(counts) == ["ok"], f"strong reads: {counts}")
