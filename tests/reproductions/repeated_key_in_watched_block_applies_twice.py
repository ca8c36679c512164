"""A command with an idempotency key takes effect once (docs/gateway.md), and a request that has one
key twice is invalid (docs/client-api.md).

Steps: queue the same keyed payment twice in one block: after WATCH, as a script, and as
HINCRBYFLOAT.
Expected: each payment is applied at most once. Got: each is applied twice.

--control uses a block without WATCH, a script or HINCRBYFLOAT.
"""

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

SCRIPT = "return redis.call('HINCRBY', KEYS[1], 'coins', 100)"
INCREMENT = ["INCREMENT", "player", "coins", 100]
CASES = {
    "watch": ("WATCH price", INCREMENT),
    "script": ("PING", ["EVAL", SCRIPT, 1, "player"]),
    "float": ("PING", ["HINCRBYFLOAT", "player", "coins", 100]),
}

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connection = RespConnection()
    coin_counts = {}
    for name, (first_command, write) in CASES.items():
        if IS_CONTROL:
            first_command, write = "PING", INCREMENT
        payment = ["APPLY", "ID", f"payment:{name}", *write]
        connection.run_command("HSET player coins 0")
        print(name, connection.run_pipeline(first_command, "MULTI", payment, payment, "EXEC")[-1])
        coin_counts[name] = int(connection.run_command("HGET player coins"))
    report_result(max(coin_counts.values()) <= 100, f"a payment of 100 coins left {coin_counts}")
