"""A repeat of a request with several idempotency keys is told that it was not applied, while the
shard of its first key is unavailable.

Promise (docs/client-api.md, Idempotency keys and Errors; docs/gateway.md, Errors): a repeat gets
the first results, or a transient error. Duplicate means that a different request was applied.
Steps: 7 nodes. Apply 40 blocks with two idempotency keys each. Kill three nodes, so that some
shards lose their majority, and repeat each block.
Expected: the first reply, TRYAGAIN or INDETERMINATE.
Got: DUPLICATE, if only the shard of the first key is unavailable.
--control gives each block one key.
"""

import collections
import time

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result


def make_block(index):
    keys = [f"order:{index}", f"{{player:{index}}}:receipt"][:1 if IS_CONTROL else 2]
    return ["MULTI", *(["APPLY", "ID", key] for key in keys),
            ["HINCRBY", f"player:{index}", "coins", 100], "EXEC"]


with FaultCluster(node_count=7, shard_count=14) as cluster:
    cluster.start_cluster()
    start_gateway(cluster, "--timeout-ms", 6000)
    blocks = [make_block(index) for index in range(40)]
    connections = [RespConnection() for _ in blocks]
    for connection, block in zip(connections, blocks):
        reply = connection.run_pipeline(*block)[-1]
        assert reply[-1] == 100, reply
    cluster.stop_nodes(5, 6, 7)
    time.sleep(4)
    for connection, block in zip(connections, blocks):
        connection.send_commands(*block)
    replies = [[connection.read_reply() for _ in block][-1]
               for connection, block in zip(connections, blocks)]
    errors = [reply for reply in replies if not isinstance(reply, list)]
    assert errors, "no shard has lost its majority"
    counts = collections.Counter(
        error.get_prefix() if "DUPLICATE" not in error else str(error) for error in errors)
    report_result("DUPLICATE" not in str(counts),
                  f"the errors of {len(blocks)} repeats are {dict(counts)}")
