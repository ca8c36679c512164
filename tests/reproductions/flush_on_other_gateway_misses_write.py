"""After SESSION FLUSH, no INDETERMINATE write of the client can still take effect.

Steps: a write gets INDETERMINATE while the node is paused. The gateway closes the connection at
the next write, and the client reconnects to another gateway, as behind a load balancer. It sends
SESSION FLUSH, and the node resumes.
Expected: SESSION FLUSH fails, or the write never takes effect.
Got: OK, and the write takes effect afterward. The other gateway does not know of it.
--control reconnects to the same gateway.
"""

import signal

from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result, wait_until

with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    start_gateway(cluster, port=GATEWAY_PORT + 1)
    connection = RespConnection()
    assert connection.run_command("SET coins 1") == "OK"
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    replies = [connection.run_command(write) for write in ("SET coins 2", "SET visit 1")]
    assert [reply.get_prefix() for reply in replies] == ["INDETERMINATE", "ABORTED"], replies
    port = GATEWAY_PORT if IS_CONTROL else GATEWAY_PORT + 1
    reply = RespConnection(port).run_command("SESSION FLUSH")
    cluster.nodes[1].send_signal(signal.SIGCONT)
    is_applied = wait_until(lambda: RespConnection().run_command("GET coins") == b"2", 5)
    report_result(reply != "OK" or not is_applied, f"got {reply!r}; is_applied={is_applied}")
