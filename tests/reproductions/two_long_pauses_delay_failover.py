"""A pause of a node is no congestion, so it does not lengthen a later failover.

Steps: 3 nodes on idle links. A follower is paused for 3 s, runs for 10 ms, and is paused for 3 s
again. It then becomes the leader, and is paused for good.
Expected: a write succeeds after about 0.5 s, as after one pause of 6 s.
Got: after 6 s. The heartbeats that follow the two pauses count as one lasting congestion.
--control: the follower runs for 0.5 s between the two pauses.
"""

import signal
import time

from report_support import Client, FaultCluster, Request, report_result, try_request, wait_until
from review_support import IS_CONTROL, find_key


def transfer_leadership():
    cluster.run_command("shard", "transfer", 0, node_id)
    time.sleep(1)
    return cluster.get_status()["shards"][0]["leader"] == node_id


with FaultCluster(3, 3) as cluster:
    cluster.start_cluster()
    request = Request(timeout=0.3).set_field(find_key("player", 0, 3), "coins", 1)
    node_id = min(set(cluster.nodes) - {cluster.get_status()["shards"][0]["leader"]})
    with Client(cluster.config) as client:
        for run_seconds in (0.5 if IS_CONTROL else 0.01, 0.5):
            cluster.pause_nodes(node_id, duration_seconds=3)
            time.sleep(run_seconds)
        assert wait_until(transfer_leadership, 10)
        cluster.nodes[node_id].send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        while (isinstance(try_request(client, request), Exception)
               and time.monotonic() < start_time + 30):
            pass
        duration_seconds = time.monotonic() - start_time
    report_result(duration_seconds < 3, f"the failover took {duration_seconds:.2f} s")
