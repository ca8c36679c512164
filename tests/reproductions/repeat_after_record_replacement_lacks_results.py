"""A repeat of a request with an idempotency key gets the results of the first.

Steps: a sorted set has 5,000 members. One MULTI block with an idempotency key of that set's shard
deletes the set, adds a member to it, and on other shards pops a list and increments a counter.
Send the block twice. Then do the same with the Python client.
Expected: both replies are equal. Got: the repeat reports success, with nil for the popped element
and 0 for the counter. A client whose first reply was lost never gets the element.

--control uses a set of 50 members.
"""

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import Client, FaultCluster, Request, report_result

MEMBER_COUNT = 50 if IS_CONTROL else 5000
PLAYERS = [f"player:{index}" for index in range(4)]


def fill_board(connection):
    for first in range(0, MEMBER_COUNT, 50):
        words = [word for index in range(first, first + 50) for word in (index, f"p{index}")]
        assert isinstance(connection.run_command(["ZADD", "{season}:board", *words]), int)


with FaultCluster(node_count=3, shard_count=6) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connection = RespConnection()
    fill_board(connection)
    connection.run_command("RPUSH prizes sword shield")
    block = [
        "MULTI", "APPLY ID {season}:reset:1", "DEL {season}:board", "ZADD {season}:board 0 ada",
        "LPOP prizes", *(f"HINCRBY {player} coins 100" for player in PLAYERS), "EXEC",
    ]
    replies = [connection.run_pipeline(*block)[-1] for _ in range(2)]
    assert isinstance(replies[0], list), replies
    print("gateway:", *replies, sep="\n  ")

    fill_board(connection)
    request = Request().delete_record("{season}:board").set_field("{season}:board", "season", "2")
    for player in PLAYERS:
        request.increment_field(player, "coins", 100)
    request.set_idempotency_key("{season}:reset:2")
    with Client(cluster.config) as client:
        session = client.open_session()
        values = [
            [result.value for result in session.execute_request(request).results] for _ in range(2)
        ]
    print("Python client:", *values, sep="\n  ")
    mismatch_count = (replies[0] != replies[1]) + (values[0] != values[1])
    report_result(mismatch_count == 0, f"{mismatch_count} of 2 repeats had other results")
