"""When a lagging shard catches up, the notices of one subscribed key stall and depose its leader.

Promise: 100,000 pending entries and overload cause no election or lost write.
Trigger: 5,000 clients subscribe to an auction. The disks of both followers stall for 4 s, so the
shard lags by about 100,000 causal bids, and then recover. Settings are the defaults. The leader has
no fault.
Cause: ChangePublisher::handle_commit (src/shard/change_publisher.cc) publishes all newly committed
entries in one step. Its work limit only marks streams as lagging, and publish_entry still visits
every subscriber for every entry without counting that, so the step costs entries * subscribers.
Control: the same lag without the subscribers.
"""

import sys
import time

from bench_support import sum_terms
from native_load_support import start_load, wait_for_counts
from report_support import FaultCluster, fetch_metric, report_result

with FaultCluster(3, 1, memory_bytes=None) as cluster:
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    for _ in range(0 if "--control" in sys.argv else 2):
        start_load(cluster, "subscribe", 2500, 0, 60)
    initial_term_sum = sum_terms(cluster)
    leader = cluster.get_status()["shards"][0]["leader"]
    followers = [node_id for node_id in cluster.founder_ids if node_id != leader]
    for node_id in followers:
        cluster.set_faults(node_id, write_delay_us=-1)
    bids = start_load(cluster, "bid", 1, 1000, 7, 30)
    time.sleep(4)
    print("pending entries:", fetch_metric(leader, "pending_entries"))
    for node_id in followers:
        cluster.set_faults(node_id)
    bid_counts = wait_for_counts(bids)
    time.sleep(3)
    election_count = sum_terms(cluster) - initial_term_sum
report_result(
    election_count == 0,
    f"elections after the end of the lag: {election_count};"
    f" sessions that lost acknowledged bids: {bid_counts.get('rolled_back', 0)}",
)
