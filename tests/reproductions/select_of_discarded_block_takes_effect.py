"""A MULTI block whose EXEC replies null or EXECABORT applies nothing.

Steps: on database 1, queue `SELECT 2` and a write in a block that does not run: once because a
watched key has changed, and once because a command fails. Then send FLUSHDB.
Expected: the connection is still on database 1, which FLUSHDB empties. Redis 7.0 does so after the
null reply. Got: the connection is on database 2, whose data FLUSHDB deletes.

--control ends each block with DISCARD.
"""

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

LAST_COMMAND = "DISCARD" if IS_CONTROL else "EXEC"
PIPELINES = {
    "changed watched key": ["WATCH page", "SET page new", "MULTI", "SELECT 2", "SET visit 1"],
    "failed command": ["MULTI", "SELECT 2", "LPUSH order 1"],
}

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    lost_count = 0
    for name, commands in PIPELINES.items():
        connection = RespConnection()
        connection.run_pipeline("SELECT 2", "SET order paid", "SELECT 1", "SET page old")
        reply = connection.run_pipeline(*commands, LAST_COMMAND)[-1]
        assert IS_CONTROL or reply is None or isinstance(reply, ErrorReply), reply
        assert connection.run_command("FLUSHDB") == "OK"
        _, page, _, order = connection.run_pipeline("SELECT 1", "GET page", "SELECT 2", "GET order")
        print(f"{name}: {LAST_COMMAND} replied {reply!r}; database 1 has {page}, 2 has {order}")
        lost_count += order is None
    report_result(lost_count == 0, f"FLUSHDB deleted another database in {lost_count} of 2 cases")
