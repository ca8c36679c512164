"""A move to an unfit node repeats its scrub, and does not end while that node is unfit.

Promise (docs/operations.md, Unfit nodes): an unfit node keeps its replicas, and an `unstable` one
counts as healthy. It only gets no leadership.
Trigger: 4 nodes, replica_count = 3, and 1 shard of 9 MB. The node without a replica is `unstable`
after five pauses of 1 s. Its file reads take 20 ms, so it is the last to hash. A follower is
drained.
Cause: omit_slow_member (src/worker/scrub_coordinator.cc) also omits the unfit learner, whose
confirmation the move awaits.

Expected: the drain ends within 45 s, as with 0.4.0.
--control leaves out the pauses.
"""

import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result

with MembershipCluster(4, 3, shard_count=1) as cluster:
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.write_accounts(300)
    shard = cluster.get_status()["shards"][0]
    source_id = max(set(shard["voters"]) - {shard["leader"]})
    (target_id,) = set(cluster.founder_ids) - set(shard["voters"])
    cluster.set_faults(target_id, read_delay_us=20_000)
    time.sleep(2)
    for _ in range(0 if IS_CONTROL else 5):
        cluster.pause_nodes(target_id, duration_seconds=1)
        time.sleep(1.5)
    fitness = cluster.get_status()["nodes"][target_id - 1]["fitness"]
    assert IS_CONTROL or fitness == "unstable", fitness
    duration = cluster.time_command("node", "drain", source_id, timeout_seconds=45)
    print(cluster.run_command("status").stdout)
    entry_count = cluster.get_status()["shards"][0]["commit_index"] - shard["commit_index"]
    report_result(duration is not None,
                  f"the drain of node {source_id} took {duration} s and {entry_count} entries")
