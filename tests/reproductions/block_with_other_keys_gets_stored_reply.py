"""A block that shares only one of its idempotency keys with an applied one is acknowledged, but is
not applied.

Promise (docs/gateway.md): no acknowledged write is ever lost. A block with several keys runs only
if all are unused, and a different command with a used key gets DUPLICATE.
Steps: one block credits the payments 1 and 2, of 100 coins each and with a key each. A second
block credits the payments 1 and 3. Do so after WATCH, with a script, and with HINCRBYFLOAT.
Expected: the second block gets DUPLICATE.
Got: it gets the successful reply of the first, and payment 3 is never credited.
--control uses blocks without WATCH, a script or HINCRBYFLOAT.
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
    outcomes = {}
    for name, (first_command, write) in CASES.items():
        if IS_CONTROL:
            first_command, write = "PING", INCREMENT
        connection.run_command("HSET player coins 0")
        replies = []
        for numbers in ((1, 2), (1, 3)):
            payments = [["APPLY", "ID", f"{name}:{number}", *write] for number in numbers]
            replies.append(connection.run_pipeline(first_command, "MULTI", *payments, "EXEC")[-1])
        assert isinstance(replies[0], list), replies
        outcomes[name] = (replies[1], int(connection.run_command("HGET player coins")))
    report_result(all("DUPLICATE" in str(reply) for reply, _ in outcomes.values()),
                  f"the second block's reply and the coins are {outcomes}")
