"""A gateway refuses a write on a healthy cluster, long after a merged request timed out and
succeeded.

Promise: docs/gateway.md: the merged writes "get their results if they were applied. The first write
that was not gets TRYAGAIN". Here every write of the pipeline was applied and answered.
Trigger: with --merge-writes, the node pauses for 3 s during a merged request. All replies are
successes. 20 s later the connection makes a successful read, and then a write.
Cause: Connection::run_merged_writes (src/gateway/connection.cc) sets has_merge_timed_out_, and only
another merge, which start_first_plan no longer permits, would clear it.
--control pauses for 0.5 s, which is below the timeout.
"""

import time

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    start_gateway(cluster, "--merge-writes")
    connection = RespConnection()
    assert connection.run_command("HSET player:1 coins 0") == 1
    cluster.set_faults(1, write_delay_us=150000)  # The pause then starts within the merged request.
    connection.send_commands(*(3 * ["HINCRBY player:1 coins 1"]))
    replies = [connection.read_reply()]
    time.sleep(0.05)
    cluster.pause_nodes(1, duration_seconds=0.5 if IS_CONTROL else 3)
    cluster.set_faults(1)
    replies += [connection.read_reply(), connection.read_reply()]
    assert replies == [1, 2, 3], replies
    time.sleep(20)
    cluster.require_health()
    assert connection.run_command("HGET player:1 coins") == b"3"
    reply = connection.run_command("HINCRBY player:1 coins 1")
    report_result(
        not isinstance(reply, ErrorReply), f"pipeline={replies}; the write 20 s later: {reply!r}"
    )
