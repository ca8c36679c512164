"""EXEC replies null only if a watched record was written (docs/gateway.md).

Steps: watch an absent key, or a string without a deadline. Another connection sends GETEX PERSIST
for it, which changes nothing. Then run a block.
Expected: the block runs, as in Redis 7.0. Got: EXEC replies null.
--control sends PERSIST.
"""

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    watcher, writer = RespConnection(), RespConnection()
    assert writer.run_command("SET present 1") == "OK"
    replies = {}
    for key in ("absent", "present"):
        assert watcher.run_command(f"WATCH {key}") == "OK"
        writer.run_command(f"PERSIST {key}" if IS_CONTROL else f"GETEX {key} PERSIST")
        replies[key] = watcher.run_pipeline("MULTI", "SET result 1", "EXEC")[-1]
    report_result(all(reply == ["OK"] for reply in replies.values()), f"EXEC replied {replies}")
