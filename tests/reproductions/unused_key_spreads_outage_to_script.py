"""The outage of one shard stops no command that uses only records of other shards.

Steps: 5 nodes, replica_count = 3. Two nodes are paused, so that a player's shard has no majority.
8 connections on 2 gateways run a script with KEYS = counter, player. It increments the counter,
which is on another shard, and never uses the player. 2 more connections increment the counter.
Expected: every script succeeds, as in release 0.3.0.
Got: most fail with TRYAGAIN. After two conflicts, the gateway leases all of KEYS, and the failed
lease of the player fails the script and those that wait for their turn.
--control: KEYS lacks the player.
"""

import collections
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import GATEWAY_PORT, IS_CONTROL, ErrorReply, RespConnection, start_gateway
from membership_support import MembershipCluster
from report_support import report_result
from review_support import find_key

SHARD_COUNT = 16
SCRIPT = "return redis.call('SET', KEYS[1], (redis.call('GET', KEYS[1]) or 0) + 1)"


def repeat_command(port, command):
    """Returns the count of each outcome."""
    connection, outcomes = RespConnection(port), collections.Counter()
    end_time = time.monotonic() + 6
    while time.monotonic() < end_time:
        reply = connection.run_command(command)
        outcomes[reply.split(":")[0] if isinstance(reply, ErrorReply) else "ok"] += 1
        if isinstance(reply, ErrorReply):
            connection.close()
            connection = RespConnection(port)
            time.sleep(0.01)
    return outcomes


with MembershipCluster(5, 3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    ports = [GATEWAY_PORT, GATEWAY_PORT + 1]
    for port in ports:
        start_gateway(cluster, port=port)
    shards = cluster.get_status()["shards"][:SHARD_COUNT]
    paused_ids = {shards[0]["leader"], min(set(shards[0]["voters"]) - {shards[0]["leader"]})}
    counter_shard = next(
        index for index, shard in enumerate(shards)
        if shard["leader"] not in paused_ids and len(set(shard["voters"]) - paused_ids) >= 2)
    counter = find_key("counter", counter_shard, SHARD_COUNT)
    keys = [counter] if IS_CONTROL else [counter, find_key("player", 0, SHARD_COUNT)]
    for node_id in paused_ids:
        cluster.nodes[node_id].send_signal(signal.SIGSTOP)
    time.sleep(3)
    with ThreadPoolExecutor(10) as pool:
        increments = [pool.submit(repeat_command, port, ["INCR", counter]) for port in ports]
        scripts = [pool.submit(repeat_command, port, ["EVAL", SCRIPT, len(keys), *keys])
                   for port in 4 * ports]
    assert all(set(future.result()) == {"ok"} for future in increments)
    outcomes = sum((future.result() for future in scripts), collections.Counter())
    report_result(set(outcomes) == {"ok"}, dict(outcomes))
