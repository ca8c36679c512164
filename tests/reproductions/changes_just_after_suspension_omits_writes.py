"""`changes --since` omits writes, with exit status 0, just after a node's suspension.

Promise: exit status 0 means that no selected write is missing, and no single wrong clock changes an
answer.
Trigger: one of three machines, which has a sole replica, is suspended for 4 s. Its links to its
peers return 0.5 s after it does. Meanwhile it takes 20 writes, which `changes --follow` never
prints. With replica_count = 3 and no delay of the links, the same happens in some runs.
Cause: ClusterClock::is_steady_time_doubtful trusts the samples from before the suspension, so
HistoryReader::add_writes filters by times that no later sample has confirmed.
--control has the same pause and packet loss, but the clocks keep running.
"""

import signal
import time

from partition_support import RoutedCluster

from known_support import IS_CONTROL, require_reply
from report_support import Client, Request, report_result, wait_until

SUSPENSION_SECONDS = 4

with RoutedCluster(3, 1, shard_count=1) as cluster:
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    time.sleep(2)
    leader_id = cluster.get_status()["shards"][0]["leader"]
    with Client(cluster.config, default_timeout=20) as client:
        require_reply(client, Request().set_field("guild:1", "coins", "1"))
        since_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3))
        arguments = ["changes", "--prefix", "player:", "--since", since_time]
        follower = cluster.spawn_process("operator", *arguments, "--follow")
        time.sleep(0.5)
        cluster.network.partition_nodes([leader_id], {1, 2, 3} - {leader_id})
        cluster.nodes[leader_id].send_signal(signal.SIGSTOP)
        time.sleep(SUSPENSION_SECONDS)
        offset_seconds = 0 if IS_CONTROL else -SUSPENSION_SECONDS
        cluster.set_faults(
            leader_id, clock_offset_seconds=offset_seconds, monotonic_offset_seconds=offset_seconds
        )
        cluster.nodes[leader_id].send_signal(signal.SIGCONT)
        for index in range(20):
            require_reply(client, Request().set_field(f"player:{index}", "coins", "1"))
    listed_count = cluster.require_command(*arguments).count('"changed"')
    time.sleep(0.5)
    cluster.network.heal_links()
    wait_until(lambda: cluster.read_log("operator").count('"changed"') == 20, 10)
    assert follower.poll() is None, cluster.read_log("operator")
    followed_count = cluster.read_log("operator").count('"changed"')
    report_result(
        listed_count == followed_count == 20, f"of 20 writes: {listed_count=}, {followed_count=}"
    )
