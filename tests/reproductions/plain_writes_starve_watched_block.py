"""Continuous plain writes to a key that nobody watches starve a block after WATCH.

Steps: for 12 s, 50 connections each send one INCR of a counter after another. Two connections each
watch their own player, and send a block that increments the player's coins and that counter.
Expected, as from Redis: every EXEC succeeds, at a rate comparable to that of one INCR connection.
Got: 15 to 50 blocks complete, against over 69,000 plain writes. Some get TRYAGAIN.
--control sends the blocks without WATCH.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

WRITER_COUNT = 50


def make_block(key):
    watch_commands = [] if IS_CONTROL else [f"WATCH {key}"]
    return [*watch_commands, "MULTI", f"HINCRBY {key} coins -1", "INCR sales", "EXEC"]


def repeat_pipeline(commands):
    connection, counts = RespConnection(), collections.Counter()
    while time.monotonic() < end_time:
        reply = connection.run_pipeline(*commands)[-1]
        counts[reply.get_prefix() if isinstance(reply, ErrorReply) else reply and "ok"] += 1
        if isinstance(reply, ErrorReply):  # A connection runs no write after a failed one.
            connection.close()
            connection = RespConnection()
    return counts


with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    pipelines = WRITER_COUNT * [["INCR sales"]] + [make_block("player:1"), make_block("player:2")]
    end_time = time.monotonic() + 12
    with ThreadPoolExecutor(len(pipelines)) as pool:
        outcomes = list(pool.map(repeat_pipeline, pipelines))
    writes = sum(outcomes[:WRITER_COUNT], collections.Counter())
    blocks = sum(outcomes[WRITER_COUNT:], collections.Counter())
    assert writes["ok"] > 500, writes
    # Equal rates per connection give a twenty-fifth.
    report_result(
        set(blocks) == {"ok"} and blocks["ok"] > writes["ok"] / 500,
        f"plain writes: {dict(writes)}; blocks: {dict(blocks)}",
    )
