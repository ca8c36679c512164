"""The outage of one shard stops no command that uses only records of other shards.

Steps: 7 nodes, of which 3 are killed, so that a player's shard has no majority. 4 connections run
a script that increments only a counter, whose shard serves. 4 more run a script that increments the
counter and the player, and repeat it after each error.
Expected: every script of the first 4 connections succeeds.
Got: many fail with `TRYAGAIN unavailable: an earlier command for key ... failed`, after which
their connections run no other write. A script that fails takes all that wait for its keys with it.

--control: the failing script increments another counter.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import (
    IS_CONTROL, ErrorReply, RespConnection, start_gateway, stop_majority_of_one_shard)
from report_support import FaultCluster, report_result

SCRIPT = "for _, key in ipairs(KEYS) do redis.call('INCR', key) end return 1"
DURATION_SECONDS = 10


def run_scripts(keys):
    replies = collections.Counter()
    connection = RespConnection()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        reply = connection.run_command(["EVAL", SCRIPT, len(keys), *keys])
        replies[str(reply)[:50]] += 1
        if isinstance(reply, ErrorReply):
            connection.close()
            connection = RespConnection()
    return replies


with FaultCluster(node_count=7, shard_count=14) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    player, served_key = stop_majority_of_one_shard(cluster)
    counter = f"{{{served_key}}}:counter"
    failing_keys = [f"{counter}:other" if IS_CONTROL else counter, player]
    with ThreadPoolExecutor(8) as pool:
        results = list(pool.map(run_scripts, [[counter]] * 4 + [failing_keys] * 4))
    assert not any(result["1"] for result in results[4:]), results
    replies = sum(results[:4], collections.Counter())
    report_result(set(replies) == {"1"}, f"scripts on the counter alone got {dict(replies)}")
