"""A repeat of APPLY ID has no effect; with NX it gets DUPLICATE.

Steps: a payment worker takes a batch in which one order was delivered twice, and sends it as one
MULTI block, which is what redis-py's default pipeline() does: MULTI, APPLY ID order NX INCREMENT
player coins -30 (twice), EXEC.
Expected: at most 30 coins are charged. A refusal of the block passes.
Got: both commands succeed, and 60 coins are charged under one idempotency key.
--control: the same two commands as a pipeline without MULTI.
"""


from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

PURCHASE = (
    "APPLY ID {player:1}:order:76 NX IFATLEAST player:1 coins 30 INCREMENT player:1 coins -30"
)

with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connection = RespConnection()
    assert connection.run_command("HSET player:1 coins 100") == 1
    replies = connection.run_pipeline(
        *([PURCHASE, PURCHASE] if IS_CONTROL else ["MULTI", PURCHASE, PURCHASE, "EXEC"])
    )
    coins = int(connection.run_command("HGET player:1 coins"))
    report_result(coins >= 70, f"coins={coins} after one order of 30 from 100; replies {replies}")
