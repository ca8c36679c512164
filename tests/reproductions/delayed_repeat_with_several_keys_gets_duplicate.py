"""A send of a request with several idempotency keys gets DUPLICATE for the effects of its own
repeat, if its lock on the first key has timed out.

Promise (docs/gateway.md, Conditional writes and Errors): every send of a block gets the first
reply, or a transient error. DUPLICATE without NX means that a different command was applied.
Steps: a proxy delays a gateway's requests to one of three nodes, while it runs 40 blocks with two
keys each, on contended records. Another gateway gets their repeats, and applies them once the locks
have timed out. The proxy then delivers the requests.
Expected: the first gateway replies with the stored results, TRYAGAIN or INDETERMINATE.
Got: DUPLICATE.
--control gives each block one key.
"""

import time

from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, start_gateway
from protocol_support import NodeProxy
from report_support import BASE_PORT, FaultCluster, report_result


def make_block(index):
    keys = [f"order:{index}", f"receipt:{index}"][:1 if IS_CONTROL else 2]
    return ["MULTI", *(["APPLY", "ID", key] for key in keys),
            ["HINCRBY", f"auction:{index % 4}", "bids", 1], "EXEC"]


def send_blocks(port):
    connections = [RespConnection(port) for _ in blocks]
    for connection, block in zip(connections, blocks):
        connection.send_commands(*block)
    return connections


def read_replies(connections):
    return [[connection.read_reply() for _ in block][-1]
            for connection, block in zip(connections, blocks)]


with FaultCluster(node_count=3, shard_count=6) as cluster:
    cluster.start_cluster()
    start_gateway(cluster, "--timeout-ms", 10000, port=GATEWAY_PORT + 1)
    proxy = NodeProxy(BASE_PORT + 70, BASE_PORT + 1)
    config_text = cluster.config.read_text().replace(f':{BASE_PORT + 1}"', f':{BASE_PORT + 70}"')
    cluster.config = cluster.directory / "proxy.toml"
    cluster.config.write_text(config_text)
    start_gateway(cluster, "--timeout-ms", 10000)
    blocks = [make_block(index) for index in range(100, 140)]
    assert all(isinstance(reply, list) for reply in read_replies(send_blocks(GATEWAY_PORT)))
    blocks = [make_block(index) for index in range(40)]
    proxy.forwards_requests.clear()
    delayed_connections = send_blocks(GATEWAY_PORT)
    time.sleep(0.2)
    repeat_replies = read_replies(send_blocks(GATEWAY_PORT + 1))
    proxy.forwards_requests.set()
    assert all(isinstance(reply, list) for reply in repeat_replies), repeat_replies
    errors = [reply for reply in read_replies(delayed_connections) if "DUPLICATE" in str(reply)]
    report_result(not errors, f"{len(errors)} of {len(blocks)} sends got DUPLICATE: {errors[:1]}")
