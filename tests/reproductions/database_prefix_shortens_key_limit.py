"""A key has 1 to 1,024 bytes (docs/gateway.md, Differences from Redis).

Steps: in database 1, SET a key of 1,024 bytes.
Expected: OK. Got: `ERR key has 1044 bytes`, since the database's prefix counts.

--control uses database 0.
"""

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    _, reply = RespConnection().run_pipeline(
        ["SELECT", 0 if IS_CONTROL else 1], ["SET", "k" * 1024, "value"])
    report_result(reply == "OK", f"SET replied {reply!r}")
