"""No acknowledged write is lost, and a connection's commands take effect in order.

Steps: HSET offer price 1. Then, as one pipeline, APPLY PEXPIRE offer 0 (a remaining time that has
reached 0) and HSET offer price 2.
Expected: the first ends the old record, and the second creates one without a deadline, as with
PEXPIRE in Redis.
Got: both are acknowledged and the record is gone. The gateway merges them into one request, in
which the record has not expired yet.
--control: the client waits for the first reply.
"""


from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

COMMANDS = ["APPLY PEXPIRE offer 0", "HSET offer price 2"]

with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connection = RespConnection()
    assert connection.run_command("HSET offer price 1") == 1
    replies = (
        list(map(connection.run_command, COMMANDS))
        if IS_CONTROL
        else connection.run_pipeline(*COMMANDS)
    )
    price = connection.run_command("HGET offer price")
    report_result(
        price == b"2" or isinstance(replies[0], ErrorReply), f"replies {replies}; HGET got {price}"
    )
