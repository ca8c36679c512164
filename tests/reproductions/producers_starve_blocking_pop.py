"""Lists and their blocking pops are the same as in Redis, so a job queue delivers its jobs.

Steps: 50 connections each send one RPUSH after another to a list, and 2 send BLPOP, for 12 s.
Expected: BLPOP pops about as fast as LPOP, since the list is never empty. Got: BLPOP pops next to
nothing, 45 elements where LPOP pops 3,500, while the list grows by 87,000.

--control pops with LPOP.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

POP_COMMAND = "LPOP jobs" if IS_CONTROL else "BLPOP jobs 0"


def repeat_command(command):
    connection, counts = RespConnection(), collections.Counter()
    while time.monotonic() < end_time:
        reply = connection.run_command(command)
        counts[reply.get_prefix() if isinstance(reply, ErrorReply) else "ok"] += 1
    return counts


with FaultCluster(node_count=3, shard_count=3) as cluster, ThreadPoolExecutor(52) as pool:
    cluster.start_cluster()
    start_gateway(cluster)
    assert RespConnection().run_command(["RPUSH", "jobs", *range(1000)]) == 1000
    end_time = time.monotonic() + 12
    outcomes = list(pool.map(repeat_command, 50 * ["RPUSH jobs job"] + 2 * [POP_COMMAND]))
    pushes, pops = (sum(part, collections.Counter()) for part in (outcomes[:50], outcomes[50:]))
    assert pushes["ok"] > 500, pushes
    # Equal rates per connection give a twenty-fifth.
    report_result(
        pops["TRYAGAIN"] == 0 and pops["ok"] > pushes["ok"] / 100,
        f"pushes: {dict(pushes)}; pops: {dict(pops)}",
    )
