"""A restart of one machine at a time with SIGTERM fails no request, and lock conflicts are retried
until the timeout.

Steps: 5 nodes with default settings. 24 sessions move coins between 8 records in transactions with
a timeout of 20 s. Each node in turn gets SIGTERM, is started again, and `status --check` passes
before the next.
Expected: no failed request.
Got: transactions fail within some 100 ms with `unavailable` ("did not execute the request within
its timeout") or `overloaded` ("the leader's disk would not read the record within the timeout").
--control gives each session its own records, so that no transaction meets a lock.
"""
import collections
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, FaultCluster, Request, TandemKVError, report_result

is_control = "--control" in sys.argv
TIMEOUT_SECONDS = 20
is_stopping = threading.Event()
failures, success_counts = [], collections.Counter()


def run_trades(client, index):
    session = client.open_session()
    while not is_stopping.wait(0.005):
        buyer, seller = (
            f"player:{index if is_control else 0}:{number}" for number in random.sample(range(8), 2)
        )
        start_time = time.monotonic()
        try:
            session.execute_request(
                Request().increment_field(buyer, "coins", -1).increment_field(seller, "coins", 1)
            )
            success_counts[index] += 1
        except TandemKVError as error:
            failures.append((round(time.monotonic() - start_time, 3), repr(error)))


with FaultCluster() as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=TIMEOUT_SECONDS) as client, ThreadPoolExecutor(
        24
    ) as pool:
        futures = [pool.submit(run_trades, client, index) for index in range(24)]
        try:
            for node_id in cluster.founder_ids * 3:
                time.sleep(1)
                cluster.stop_nodes(node_id, signal_number=signal.SIGTERM)
                cluster.start_nodes(node_id)
                cluster.require_health()
        finally:
            is_stopping.set()
        for future in futures:
            future.result()
    early_failures = [failure for failure in failures if failure[0] < TIMEOUT_SECONDS / 2]
    report_result(
        not early_failures,
        (
            f"{len(early_failures)} transactions failed early,"
            f" {sum(success_counts.values())} succeeded; (seconds, error): {early_failures[:4]}"
        ),
    )
