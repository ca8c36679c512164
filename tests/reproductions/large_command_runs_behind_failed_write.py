"""After a write fails with TRYAGAIN or INDETERMINATE, the commands pipelined behind it get ABORTED.

Steps: one shard has no majority, so its writes fail at once. A connection that names its library as
redis-py does sends a pipeline of two commands with one send call: a small charge on that shard, and
a save of 1 MiB on a healthy shard. It does so 20 times.
Expected: the save gets an error each time, and is not stored.
Got: the save is stored. The gateway takes the pipeline for complete while its second command is
still arriving.
--control: the save has 100 bytes.
"""


from gateway_support import (
    IS_CONTROL,
    ErrorReply,
    RespConnection,
    start_gateway,
    stop_majority_of_one_shard,
)
from report_support import FaultCluster, report_result

ATTEMPT_COUNT = 20

with FaultCluster(node_count=7, shard_count=14) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    unavailable_key, available_key = stop_majority_of_one_shard(cluster)
    stored_count = 0
    for attempt in range(ATTEMPT_COUNT):
        connection = RespConnection()
        connection.run_pipeline("CLIENT SETINFO LIB-NAME redis-py", "PING")
        replies = connection.run_pipeline(
            [
                "APPLY",
                "ID",
                f"{{{unavailable_key}}}:{attempt}",
                "INCREMENT",
                unavailable_key,
                "coins",
                -30,
            ],
            [
                "APPLY",
                "ID",
                f"{{{available_key}}}:{attempt}",
                "SET",
                available_key,
                f"save:{attempt}",
                b"x" * (100 if IS_CONTROL else 1 << 20),
            ],
        )
        assert isinstance(replies[0], ErrorReply), replies
        stored_count += connection.run_command(["HEXISTS", available_key, f"save:{attempt}"]) == 1
    report_result(
        stored_count == 0,
        (
            f"{stored_count} of {ATTEMPT_COUNT} saves were stored behind a failed charge; "
            f"last replies {replies}"
        ),
    )
