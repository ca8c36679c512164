"""DEL, PERSIST, TTL and HSET act as in Redis, and no acknowledged write is lost.

Steps, all through the gateway: HSET cart sword 1, PEXPIRE cart 1500, and a trade that removes the
last field with APPLY IFEXISTS cart sword DELETE cart sword. EXISTS is 0 and TTL is -2. Then PERSIST
cart, DEL cart, and a new record under that key with HSET, INCR or RPUSH, without any time to live.
Expected: the new record has no deadline and still exists 2 s later.
Got: it inherits the deleted record's deadline and disappears.
--control: HDEL removes the last field.
"""

import time

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

WRITES = {"hash": "HSET hash coins 500", "counter": "INCRBY counter 500", "list": "RPUSH list mail"}

with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connection = RespConnection()
    for key, write in WRITES.items():
        removal = (
            f"HDEL {key} sword" if IS_CONTROL else f"APPLY IFEXISTS {key} sword DELETE {key} sword"
        )
        replies = [
            connection.run_command(command)
            for command in (
                f"HSET {key} sword 1",
                f"PEXPIRE {key} 1500",
                removal,
                f"EXISTS {key}",
                f"TTL {key}",
                f"PERSIST {key}",
                f"DEL {key}",
                write,
            )
        ]
        assert replies[3:7] == [0, -2, 0, 0] and not any(
            isinstance(reply, ErrorReply) for reply in replies
        ), replies
    time.sleep(2)
    lost_keys = [key for key in WRITES if connection.run_command(f"EXISTS {key}") != 1]
    report_result(
        not lost_keys,
        f"records that were written after DEL, without a time to live, and are gone: {lost_keys}",
    )
