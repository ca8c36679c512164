"""After a split, the repeat of an applied keyed request is answered "not applied".

Promise (docs/client-api.md, Idempotency keys and Splits): a repeat of an applied request gets the
same results with is_repeat, and idempotency keys continue through a split. InvalidArgument means
that the request was not applied, and is a final outcome.
Trigger: a cluster of one shard applies 20 keyed rewards. In each, a condition on the receipt has a
skip_count that covers the increment of the player's coins. `shard split` then separates about half
of these pairs of keys, and another client repeats the requests.
Expected: each repeat has the first results and is_repeat.
Got: InvalidArgument, "skip_count=2 covers an operation on another shard", with the coins credited.
Cause: RequestPlanner::split_operations (src/client/request_plan.cc) refuses the request before any
part tests its idempotency key.
--control omits the split.
"""

import sys

from report_support import Client, FaultCluster, Request, TandemKVError, report_result
from tandemkv import OperationKind

REQUEST_COUNT = 20


def make_request(index):
    return (
        Request()
        .add_operation(OperationKind.REQUIRE_ABSENT, f"receipt:{index}", "paid", skip_count=2)
        .set_field(f"receipt:{index}", "paid", "yes")
        .increment_field(f"player:{index}", "coins", 100)
        .set_idempotency_key(f"reward:{index}")
    )


with FaultCluster(node_count=1, shard_count=1, is_on_tmpfs=True) as cluster:
    cluster.start_cluster()
    with Client(str(cluster.config)) as client:
        session = client.open_session()
        for index in range(REQUEST_COUNT):
            assert session.execute_request(make_request(index)).results[2].value == b"100"
    if "--control" not in sys.argv:
        cluster.require_command("shard", "split", "--to", 2)
    failures = []
    with Client(str(cluster.config)) as client:
        session = client.open_session()
        for index in range(REQUEST_COUNT):
            try:
                reply = session.execute_request(make_request(index))
                if not reply.is_repeat or reply.results[2].value != b"100":
                    failures.append(f"reward:{index} got {reply}")
            except TandemKVError as error:
                read = session.execute_request(Request().get_field(f"player:{index}", "coins"))
                failures.append(f"reward:{index} got {error!r}; coins={read.results[0].value}")
    print(*failures[:2], sep="\n")
    report_result(
        not failures, f"{len(failures)} of {REQUEST_COUNT} repeats lack the first outcome"
    )
