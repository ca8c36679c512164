"""`changes --since` omits the writes that a lone node took before its clock was confirmed.

Promise: exit status 0 means that no selected write is missing; docs/changes.md says that `time` is
the cluster time, and can only be late.
Trigger: the only node reboots with a clock that is an hour behind, and acknowledges writes. The
clock is then corrected and confirmed.
Cause: the WAL's times follow the wall clock while the node has no confirmed time.
--control reboots with a correct clock.
"""

import signal
import time

from known_support import IS_CONTROL, SmallCluster, is_error, require_reply, try_execute
from report_support import Client, Request, report_result, wait_until

with SmallCluster(1, shard_count=1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        require_reply(client, Request().set_field("guild:1", "coins", "1"))
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    cluster.clear_runtime_directory(1)
    time.sleep(4)
    since_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
    cluster.set_faults(1, clock_offset_seconds=0 if IS_CONTROL else -3600)
    cluster.start_nodes(1)
    cluster.vouch_for_disks()
    assert wait_until(lambda: "1 of 1 available" in cluster.run_command("status").stdout, 60)
    with Client(cluster.config, default_timeout=1) as client:
        write_count = sum(
            not is_error(try_execute(client, Request().set_field(f"player:{index}", "coins", "1")))
            for index in range(20))
    time.sleep(2)
    cluster.set_faults(1)
    cluster.require_command("clock", "confirm")
    cluster.require_health()
    arguments = ["changes", "--prefix", "player:"]
    print("without --since:", cluster.run_command(*arguments).stdout.splitlines()[:1])
    result = cluster.run_command(*arguments, "--since", since_time)
    listed_count = result.stdout.count('"changed"')
    report_result(result.returncode != 0 or listed_count >= write_count,
                  f"--since {since_time}: exit status {result.returncode}, "
                  f"{listed_count} of {write_count} writes")
