"""A gateway applies one half of a MULTI block that it answers with EXECABORT, after a split.

Promise: a block is all or none, and an error means that it was not applied. A split loses or
repeats no write.
Trigger: no fault, and a gateway with default options. `shard split` separates two keys. The
gateway's first command that meets the split is a block after WATCH (or a command in a script) on
both keys, one of whose conditions is false.
Cause: Transaction::preview_request in src/gateway/transaction.cc adds one Preview operation per
shard of the table that it had before its loop. Its first read learns the split and fails, so the
loop sends the preview again. submit_parts in src/gateway/shard_reads.cc divides that by the new
table. The part of the other shard then has no Preview operation, and runs as a real strong write.
--control: the gateway reads the moved key once between the split and the block or script.
"""

import sys

from gateway_support import GATEWAY_PORT, ErrorReply, RespConnection, is_listening
from report_support import FaultCluster, report_result, wait_until

IS_CONTROL = "--control" in sys.argv
# The hash of BUYER is below SPLIT_HASH, and that of SELLER is above it.
BUYER, SELLER, SPLIT_HASH = "wallet:0", "wallet:4", 1 << 31
ROUND_COUNT = 2
SCRIPT = (
    "return redis.call('APPLY', 'INCREMENT', KEYS[2], 'coins', 100,"
    " 'IFATLEAST', KEYS[1], 'coins', 100, 'INCREMENT', KEYS[1], 'coins', -100)"
)


def run_block(connection):
    replies = connection.run_pipeline(
        f"WATCH {BUYER}",
        "MULTI",
        f"APPLY ID {{{BUYER}}}:order:1",
        f"HINCRBY {SELLER} coins 100",
        f"APPLY IFATLEAST {BUYER} coins 100 INCREMENT {BUYER} coins -100",
        "EXEC",
    )
    assert replies[:2] == ["OK", "OK"] and set(replies[2:-1]) == {"QUEUED"}, replies
    return replies[-1]


def run_script(connection):
    return connection.run_command(["EVAL", SCRIPT, 2, BUYER, SELLER])


def run_round(run_purchase):
    """Returns the reply of `run_purchase`, and the coins of the buyer and the seller."""
    with FaultCluster(node_count=3, shard_count=1) as cluster:
        cluster.start_nodes(1, 2, 3)
        cluster.require_command("cluster", "create")
        cluster.require_health()
        cluster.spawn_process("gateway", "gateway", "--port", GATEWAY_PORT)
        assert wait_until(lambda: is_listening(GATEWAY_PORT), 15), cluster.read_log("gateway")
        connection = RespConnection()
        reply = connection.run_command(f"APPLY ID setup SET {BUYER} coins 5 SET {SELLER} coins 0")
        assert reply == ["OK", "OK"], reply
        cluster.require_command("shard", "split", 0, "--at", SPLIT_HASH)
        if IS_CONTROL:
            assert connection.run_command(f"HGET {SELLER} coins") == b"0"
        reply = run_purchase(connection)
        assert reply is None or isinstance(reply, ErrorReply), reply
        return reply, [int(cluster.require_command("get", key, "coins")) for key in (BUYER, SELLER)]


changed_count = 0
for run_purchase in (run_block, run_script) * ROUND_COUNT:
    reply, coins = run_round(run_purchase)
    print(
        f"{run_purchase.__name__}: {reply!r}; coins of buyer and seller: {coins}, expected [5, 0]"
    )
    changed_count += coins != [5, 0]
report_result(
    changed_count == 0, f"{changed_count} of {2 * ROUND_COUNT} failed purchases changed a record"
)
