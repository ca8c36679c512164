"""A repeat of a command with an idempotency key, on any gateway, gets the first reply
(docs/gateway.md).

Steps: a client subscribes to a channel on one of two gateways. Send `APPLY ID key PUBLISH` to that
gateway, and repeat it on the other. Then publish to a channel without a subscriber, subscribe to
it, and repeat that command on the same gateway.
Expected: 1 and 1, then 0 and 0.
Got: 1 and 0, then 0 and 1. The last reply counts a subscriber that never gets the message.

--control publishes in a script, whose reply is stored.
"""

from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result


def publish_message(connection, channel):
    script = ["EVAL", "return redis.call('PUBLISH', ARGV[1], ARGV[2])", 0]
    return connection.run_command(
        ["APPLY", "ID", f"message:{channel}", *(script if IS_CONTROL else ["PUBLISH"]), channel, 1])


with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    start_gateway(cluster, port=GATEWAY_PORT + 1)
    subscriber, first, second = RespConnection(), RespConnection(), RespConnection(GATEWAY_PORT + 1)
    assert subscriber.run_command("SUBSCRIBE guild") == [b"subscribe", b"guild", 1]
    replies = [publish_message(first, "guild"), publish_message(second, "guild")]
    assert subscriber.read_reply() == [b"message", b"guild", b"1"]
    replies.append(publish_message(first, "party"))
    assert subscriber.run_command("SUBSCRIBE party") == [b"subscribe", b"party", 2]
    replies.append(publish_message(first, "party"))
    report_result(replies == [1, 1, 0, 0], f"the replies are {replies}; expected [1, 1, 0, 0]")
