"""Only a failed write ends a connection's writes, and reads run after it (docs/gateway.md).

Steps: send a read while the node is paused, so that it fails. Then resume the node, and after 100
ms send a write on the same connection. Also send the read 100 ms after a failed write.
Expected: both run. Got: with HSCAN, ZSCAN, KEYS, SINTER, LPOS or EVAL_RO as the read, each gets
"ABORTED ... an earlier write of this connection failed".

--control uses GET as the read.
"""

import signal
import time

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

SCRIPT_READ = ["EVAL_RO", "return redis.call('GET', 'a')", 0]
READS = ["HSCAN a 0", "ZSCAN a 0", "KEYS *", "SINTER a b", "LPOS a b", SCRIPT_READ]
WRITE = "SET visit 1"

with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    start_gateway(cluster, "--timeout-ms", 1000)
    aborted_count = 0
    for read in ["GET a"] if IS_CONTROL else READS:
        for failing_command, next_command in ((read, WRITE), (WRITE, read)):
            connection = RespConnection()
            while connection.run_command("GET a") is not None:
                time.sleep(0.1)
            cluster.nodes[1].send_signal(signal.SIGSTOP)
            assert isinstance(connection.run_command(failing_command), ErrorReply)
            cluster.nodes[1].send_signal(signal.SIGCONT)
            time.sleep(0.1)
            reply = connection.run_command(next_command)
            print(f"after {failing_command} has failed, {next_command} gets {reply!r}")
            aborted_count += str(reply).startswith("ABORTED")
    report_result(aborted_count == 0, f"{aborted_count} commands got ABORTED")
