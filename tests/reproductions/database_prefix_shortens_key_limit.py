"""A key has at most 1,024 bytes in database 0, 1,004 in the databases 1 to 9, and 1,003 in the
others (docs/gateway.md, Databases).

Steps: in each kind of database, SET a key of that size and one of a byte more.
Expected: only the second is refused. The manual had promised 1,024 bytes in all databases.
"""

from gateway_support import RespConnection, start_gateway
from report_support import FaultCluster, report_result

MAX_KEY_BYTES = {0: 1024, 1: 1004, 9: 1004, 10: 1003, 15: 1003}

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    replies = [RespConnection().run_pipeline(["SELECT", database], ["SET", "k" * size, "value"],
                                             ["SET", "k" * (size + 1), "value"])[1:]
               for database, size in MAX_KEY_BYTES.items()]
    report_result(all(first == "OK" and "key has 1025 bytes" in str(second)
                      for first, second in replies), f"SET replied {replies!r}")
