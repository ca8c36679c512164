"""A gateway applies a part of a successful MULTI block twice, despite its idempotency key.

Promise: no write is repeated across a split.
Trigger: no fault, and a gateway with default options. Concurrent blocks after WATCH each use three
keys on two shards, and `shard split` separates the two keys that share a shard. The gateway learns
the split from the reply to one block, while others are about to send their previews.
Cause: Transaction::preview_request in src/gateway/transaction.cc adds one Preview operation per
shard. read_shards in src/gateway/shard_reads.cc then waits for a flush, so submit_parts can divide
the preview by a later table. The part of the new shard has no Preview operation, and runs as a real
strong write. The commit finds a changed version, runs the block again, and applies it a second
time. By reading, MergedWrites::add_previewed_claims in src/gateway/merged_writes.cc has the same
race.
--control: the gateway reads a moved key once between the split and the blocks.
"""

import sys

from gateway_support import GATEWAY_PORT, RespConnection, is_listening
from report_support import FaultCluster, report_result, wait_until

IS_CONTROL = "--control" in sys.argv
# Shard 0 has the first two tags, and SPLIT_HASH is between their hashes. Shard 1 has the third.
LOWER_TAG, UPPER_TAG, OTHER_TAG, SPLIT_HASH = "{wallet:0}", "{wallet:1}", "{wallet:4}", 1 << 30
CONNECTION_COUNT = 100
GATEWAY_COUNT = 8  # Each meets the split once.
MAX_ROUND_COUNT = 6


def list_keys(gateway_index, index):
    return [f"{tag}:{gateway_index}:{index}" for tag in (OTHER_TAG, LOWER_TAG, UPPER_TAG)]


def queue_block(connection, keys):
    replies = connection.run_pipeline(
        f"WATCH {keys[0]}",
        "MULTI",
        f"APPLY ID {keys[0]}:reward",
        *(f"HINCRBY {key} coins 100" for key in keys),
    )
    assert replies == ["OK", "OK"] + 4 * ["QUEUED"], replies


def count_wrong_blocks(cluster):
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    connections = []
    for gateway_index in range(GATEWAY_COUNT):
        port = GATEWAY_PORT + gateway_index
        cluster.spawn_process(f"gateway-{port}", "gateway", "--port", port)
        assert wait_until(lambda: is_listening(port), 15), cluster.read_log(f"gateway-{port}")
        connections.append([RespConnection(port) for _ in range(CONNECTION_COUNT)])
        for index, connection in enumerate(connections[-1]):
            queue_block(connection, list_keys(gateway_index, index))
        assert RespConnection(port).run_command(f"HGET {UPPER_TAG} coins") is None
    cluster.require_command("shard", "split", 0, "--at", SPLIT_HASH)
    wrong_count = 0
    for gateway_index, gateway_connections in enumerate(connections):
        reader = RespConnection(GATEWAY_PORT + gateway_index)
        if IS_CONTROL:
            assert reader.run_command(f"HGET {UPPER_TAG} coins") is None
        for connection in gateway_connections:
            connection.send_commands("EXEC")
        for index, reply in enumerate([item.read_reply() for item in gateway_connections]):
            keys = list_keys(gateway_index, index)
            coins = [int(reader.run_command(f"HGET {key} coins") or 0) for key in keys]
            expected_coins = 3 * [100 if isinstance(reply, list) else 0]
            if coins != expected_coins:
                wrong_count += 1
                if wrong_count <= 3:
                    print(f"EXEC: {reply!r}; coins: {coins}, expected {expected_coins}")
    return wrong_count


wrong_count = block_count = 0
for _ in range(MAX_ROUND_COUNT):
    with FaultCluster(node_count=3, shard_count=2) as cluster:
        wrong_count = count_wrong_blocks(cluster)
    block_count += GATEWAY_COUNT * CONNECTION_COUNT
    if wrong_count > 0:
        break
report_result(
    wrong_count == 0, f"{wrong_count} of {block_count} blocks changed a record by a wrong amount"
)
