"""A blocked pop gets its element. The one documented exception is a pop with 256 commands and
16 KiB more behind it (docs/gateway.md, Differences from Redis).

Steps: no fault. Send a pipeline of BLPOP and three SET commands of 1 MiB. Push an element on
another connection.
Expected: the element, and OK three times. Got: TRYAGAIN, and ABORTED for the writes.
--control sends values of 100 KB.
"""

import threading
import time

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

COMMANDS = ["BLPOP jobs 20", *[["SET", "save", "x" * (100000 if IS_CONTROL else 1 << 20)]] * 3]

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    consumer = RespConnection()
    threading.Thread(target=consumer.send_commands, args=COMMANDS, daemon=True).start()
    time.sleep(1)
    assert RespConnection().run_command("RPUSH jobs first") == 1
    replies = [consumer.read_reply() for _ in COMMANDS]
    report_result(replies == [[b"jobs", b"first"], "OK", "OK", "OK"], replies)
