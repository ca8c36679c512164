"""A pop that replies TRYAGAIN undoes a later ZREM or DEL, and removes its key's time to live.

Promise: GAT7 (after TRYAGAIN the command was not applied) and CON1.
Trigger: a gateway with --at-least-once, and disks that stall for 0.6 s during the commit of a
blocking pop, whose client half-closes meanwhile. Another gateway then removes the item.
Cause: return_item in src/gateway/blocking_commands.cc adds the item in a second, unconditional
write. The removal runs between the two and finds nothing, and the emptied record has no deadline.
--control keeps the client's connection open, so it gets the item.
"""

import socket
import time

from gateway_support import GATEWAY_PORT, RespConnection, start_gateway
from known_support import IS_CONTROL, SmallCluster
from report_support import report_result

# The commands that create the key, the pop, and the command that runs during its commit.
CASES = {"queue": (["ZADD queue 1500 alice"], "BZPOPMIN queue 5", "ZREM queue alice"),
         "jobs": (["RPUSH jobs job"], "BLPOP jobs 5", "DEL jobs"),
         "inbox": (["RPUSH inbox mail", "EXPIRE inbox 600"], "BLPOP inbox 5", "PING")}


def set_write_delay(delay_us):
    for node_id in cluster.founder_ids:
        cluster.set_faults(node_id, write_delay_us=delay_us)


def has_permanent_key(key, creation_commands, pop, concurrent_command):
    remote, worker = RespConnection(GATEWAY_PORT + 1), RespConnection()
    remote.run_pipeline(*creation_commands)
    assert worker.run_command("SET other 1") == "OK"
    time.sleep(0.5)
    set_write_delay(-1)
    worker.send_commands(pop)
    time.sleep(0.3)
    if not IS_CONTROL:
        worker.socket.shutdown(socket.SHUT_WR)
    remote.send_commands(concurrent_command)
    time.sleep(0.3)
    set_write_delay(0)
    replies = [worker.read_reply(), remote.read_reply(), remote.run_command(["TTL", key])]
    print(f"{pop}, {concurrent_command}, TTL: {replies}")
    return replies[-1] == -1


with SmallCluster(3, shard_count=3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    start_gateway(cluster, port=GATEWAY_PORT + 1)
    keys = [key for key, case in CASES.items() if has_permanent_key(key, *case)]
    report_result(not keys, f"keys that exist without a deadline: {keys}")
