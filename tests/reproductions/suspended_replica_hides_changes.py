"""`changes --since` omits writes, with exit status 0, after one node's machine was suspended.

Promise: exit status 0 means that no selected write is missing and no single wrong clock changes an
answer. docs/changes.md says that `time` can only be late.
Trigger: one of three machines is suspended for 8 s: its clocks stand still, and it gets no packet.
The others take writes meanwhile. It then catches up, and leads its shards again.
Cause: it stamps the entries of its catch-up with its steady time before a clock quorum has
corrected that. ClusterClock::get_history_time_ms takes the peers' times only after a start (Y4).
--control has the same pause and partition, but the clocks keep running.
"""

import signal
import time

from partition_support import RoutedCluster

from known_support import IS_CONTROL, require_reply
from report_support import Client, Request, report_result, wait_until

SUSPENSION_SECONDS = 8

with RoutedCluster(3, 3, shard_count=6) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        require_reply(client, Request().set_field("guild:1", "coins", "1"))
        cluster.network.partition_nodes([1], [2, 3])
        cluster.nodes[1].send_signal(signal.SIGSTOP)
        end_time = time.monotonic() + SUSPENSION_SECONDS
        time.sleep(4)
        since_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
        for index in range(60):
            require_reply(client, Request().set_field(f"player:{index}", "coins", "1"))
        time.sleep(max(0, end_time - time.monotonic()))
    offset_seconds = 0 if IS_CONTROL else -SUSPENSION_SECONDS
    cluster.set_faults(
        1, clock_offset_seconds=offset_seconds, monotonic_offset_seconds=offset_seconds
    )
    cluster.nodes[1].send_signal(signal.SIGCONT)
    cluster.network.heal_links()
    time.sleep(3)
    cluster.set_faults(1, monotonic_offset_seconds=offset_seconds)  # NTP steps the wall clock.
    cluster.require_health()
    for shard in range(6):
        assert wait_until(
            lambda: cluster.run_command("shard", "transfer", shard, 1).returncode == 0, 20
        )
    arguments = ["changes", "--prefix", "player:"]
    result = cluster.run_command(*arguments, "--since", since_time)
    print("without --since:", cluster.run_command(*arguments).stdout.count('"changed"'), "writes")
    listed_count = result.stdout.count('"changed"')
    report_result(
        result.returncode != 0 or listed_count == 60,
        f"--since {since_time}: exit status {result.returncode}, {listed_count} of 60 writes",
    )
