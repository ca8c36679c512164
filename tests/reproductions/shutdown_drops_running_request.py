"""On SIGTERM the gateway answers the running requests, waits until those replies are delivered, and
exits.

Steps: a gateway with --timeout-ms 20000. The nodes' disks stall for 7 s while a purchase runs, and
the gateway gets SIGTERM.
Expected: the purchase gets a reply.
Got: after a fixed 5 s the gateway closes the connection without a reply and exits with 1. The
purchase is applied.
--control: the disks stall for 2 s.
"""

import signal
import threading
import time

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    gateway = start_gateway(cluster, "--timeout-ms", 20000)
    connection = RespConnection()
    assert connection.run_command("APPLY ID {player:1}:1 SET player:1 coins 100") == ["OK"]
    for node_id in cluster.nodes:
        cluster.set_faults(node_id, write_delay_us=-1)
    recovery = threading.Timer(
        2 if IS_CONTROL else 7, lambda: list(map(cluster.set_faults, cluster.nodes))
    )
    recovery.start()
    connection.send_commands("APPLY ID {player:1}:2 INCREMENT player:1 coins -30")
    time.sleep(0.3)
    gateway.send_signal(signal.SIGTERM)
    try:
        reply = connection.read_reply()
    except ConnectionError as error:
        reply = error
    recovery.join()
    report_result(
        not isinstance(reply, ConnectionError),
        f"reply {reply!r}; the gateway exited with {gateway.wait(30)}",
    )
