"""The writes that have arrived on a closed connection run (docs/gateway.md).

Steps: send a block with SELECT and a write, and 20 more writes, in one packet. Close the
connection without reading.
Expected: the database has 21 keys. Got: it has only the key of the block.

--control sends the SELECT before the block.
"""

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result, wait_until

WRITES = [f"SET key:{index} 1" for index in range(20)]
FIRST_COMMANDS = ["SELECT 1", "MULTI"] if IS_CONTROL else ["MULTI", "SELECT 1"]

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    writer, reader = RespConnection(), RespConnection()
    assert reader.run_pipeline("SELECT 1", "DBSIZE") == ["OK", 0]
    writer.send_commands(*FIRST_COMMANDS, "SET first 1", "EXEC", *WRITES)
    writer.close()
    is_complete = wait_until(lambda: reader.run_command("DBSIZE") == len(WRITES) + 1, 10)
    report_result(is_complete, f"{reader.run_command('DBSIZE')} of {len(WRITES) + 1} writes ran")
