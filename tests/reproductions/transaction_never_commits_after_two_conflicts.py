"""Lock conflicts are retried until the timeout, so a valid transaction commits once the locks are
gone.

Steps: no fault, default settings. A guild record has 800,000 members. Sessions trade on two
players' records for 1 s. During that second, one transaction with a timeout of 10 s increments
their coins and reads the guild's members. Alone it takes at most 2 s. After that second no other
request runs.
Expected: it commits.
Got: it fails with `conflict` after about 9 s, of which 8 s had no lock anywhere.
--control leaves the trades out.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, FaultCluster, Request, TandemKVError, report_result, try_request

is_control = "--control" in sys.argv
MEMBER_COUNT = 800000


def make_transaction():
    return (
        Request(timeout=10)
        .get_prefix("guild:1", "member:")
        .increment_field("player:1", "coins", 1)
        .increment_field("player:2", "coins", 1)
    )


def run_trades(client, deadline):
    session = client.open_session()
    while time.monotonic() < deadline:
        try:
            session.execute_request(
                Request(timeout=0.3)
                .increment_field("bank", "coins", 1)
                .increment_field("player:1", "coins", 1)
                .increment_field("player:2", "coins", 1)
            )
        except TandemKVError:
            pass


with FaultCluster(node_count=3, shard_count=16, memory_bytes=None) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=20) as client, ThreadPoolExecutor(8) as pool:
        session = client.open_session()
        for first_index in range(0, MEMBER_COUNT, 4000):
            request = Request()
            for index in range(first_index, first_index + 4000):
                request.set_field("guild:1", f"member:{index}", "1")
            session.execute_request(request)
        outcomes = []
        for _ in range(3):
            futures = (
                []
                if is_control
                else [pool.submit(run_trades, client, time.monotonic() + 1) for _ in range(8)]
            )
            time.sleep(0.1)
            start_time = time.monotonic()
            outcome = try_request(client, make_transaction())
            outcomes.append(
                (
                    round(time.monotonic() - start_time, 2),
                    repr(outcome) if isinstance(outcome, TandemKVError) else "ok",
                )
            )
            for future in futures:
                future.result()
    report_result(
        all(outcome == "ok" for _, outcome in outcomes), f"(seconds, outcome): {outcomes}"
    )
