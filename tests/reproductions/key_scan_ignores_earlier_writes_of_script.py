"""Each redis.call sees the script's earlier writes, and a connection's commands take effect in
order.

Steps: in a script, and again in a MULTI block, delete one key, create two, and then run KEYS, SCAN
and DBSIZE. No other client is connected.
Expected: the two new keys, or an error that refuses the command. Got: only the deleted key.

--control runs the writes before the script or block.
"""

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

WRITES = ["DEL item:old", "SET item:a 1", "SET item:b 1"]
READS = ["KEYS item:*", "SCAN 0 MATCH item:*", "DBSIZE"]
EXPECTED_KEYS = [b"item:a", b"item:b"]


def run_script(connection, commands):
    calls = [f"redis.call({', '.join(map(repr, command.split()))})" for command in commands]
    return connection.run_command(["EVAL", f"return {{{', '.join(calls)}}}", 0])


def run_block(connection, commands):
    return connection.run_pipeline("MULTI", *commands, "EXEC")[-1]


with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connection = RespConnection()
    wrong_count = 0
    for run_commands in (run_script, run_block):
        connection.run_pipeline("FLUSHALL", "SET item:old 1", *(WRITES if IS_CONTROL else ()))
        reply = run_commands(connection, READS if IS_CONTROL else WRITES + READS)
        print(run_commands.__name__, reply)
        if not isinstance(reply, ErrorReply):
            keys, (_, page), key_count = reply[-3:]
            is_right = sorted(keys) == sorted(page) == EXPECTED_KEYS and key_count == 2
            wrong_count += not is_right
    report_result(wrong_count == 0, f"{wrong_count} of 2 replies ignored the earlier writes")
