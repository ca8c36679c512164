"""`changes --since AGE` omits writes, with exit status 0, if its machine's clock is ahead.

Promise: exit status 0 means that no selected write is missing.
Trigger: the clock of the operator's machine is 10 minutes ahead. All nodes' clocks are right.
Cause: the command subtracts the age from its own clock (src/cli/changes_command.cc), and
accepts a start time that is in the cluster's future.
--control has a correct clock.
"""

from known_support import IS_CONTROL, SmallCluster, require_reply
from report_support import Client, Request, report_result, wait_until

with SmallCluster(3, shard_count=3) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        for index in range(20):
            require_reply(client, Request().set_field(f"player:{index}", "coins", "1"))
        cluster.set_faults("operator", clock_offset_seconds=0 if IS_CONTROL else 600)
        result = cluster.run_command(
            "changes", "--prefix", "player:", "--since", "5m", process_name="operator"
        )
        follower = cluster.spawn_process(
            "operator", "changes", "--prefix", "guild:", "--follow", "--since", "now"
        )
        assert wait_until(lambda: '"cursor"' in cluster.read_log("operator"), 60)
        for index in range(20):
            require_reply(client, Request().set_field(f"guild:{index}", "coins", "1"))
        wait_until(lambda: cluster.read_log("operator").count('"changed"') == 20, 30)
    listed_count = result.stdout.count('"changed"')
    followed_count = cluster.read_log("operator").count('"changed"')
    report_result(
        (result.returncode != 0 or listed_count == 20)
        and (follower.poll() not in (None, 0) or followed_count == 20),
        f"--since 5m: exit status {result.returncode}, {listed_count} of 20 writes; "
        f"--follow --since now: exit status {follower.poll()}, {followed_count} of 20 writes",
    )
