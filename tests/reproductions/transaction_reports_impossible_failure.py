"""A transaction reports a failed condition that no state of the database can produce.

Promise: strict serializability, operations run in order.
Steps: no fault. Transactions move a sword between two players on different shards, so exactly one
of them has it at every instant. Other requests run `require_absent(order, done)`, which is always
true and is the decider's part, `require_equal(first, sword, 1)`, and `require_equal(second, sword,
0)`.
Expected: success, or ConditionFailed at operation 1. If operation 1 holds, so does operation 2.
Got: ConditionFailed at operation 2. A no vote takes no lock, so the votes are of different
instants.
--control puts both players on one shard.
"""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, Request, TandemKVError, report_result, try_request
from review_support import IS_CONTROL, ReviewCluster, find_key

SHARD_COUNT = 3
with ReviewCluster(3, SHARD_COUNT) as cluster:
    cluster.start_cluster()
    order, first = find_key("order", 0, SHARD_COUNT), find_key("first", 1, SHARD_COUNT)
    second = find_key("second", 1 if IS_CONTROL else 2, SHARD_COUNT)
    end_time = time.monotonic() + 30
    outcome_counts = collections.Counter()
    counts_lock = threading.Lock()

    def move_sword(value):
        return Request().set_field(first, "sword", value).set_field(second, "sword", 1 - value)

    def run_trades():
        with Client(cluster.config) as client:
            value = 0
            while time.monotonic() < end_time:
                try_request(client, move_sword(value := 1 - value))

    def run_checks():
        with Client(cluster.config) as client:
            while time.monotonic() < end_time:
                outcome = try_request(
                    client,
                    Request()
                    .require_absent(order, "done")
                    .require_equal(first, "sword", 1)
                    .require_equal(second, "sword", 0),
                )
                name = "ok" if not isinstance(outcome, TandemKVError) else type(outcome).__name__
                if name == "ConditionFailedError":
                    name = f"failed at {outcome.failed_operation_index}"
                with counts_lock:
                    outcome_counts[name] += 1

    with Client(cluster.config, default_timeout=15) as setup_client:
        setup_client.open_session().execute_request(move_sword(1))
    with ThreadPoolExecutor(5) as pool:
        for future in [pool.submit(run_trades), *(pool.submit(run_checks) for _ in range(4))]:
            future.result()
    assert outcome_counts["ok"] and outcome_counts["failed at 1"], outcome_counts
    report_result(outcome_counts["failed at 2"] == 0, dict(outcome_counts))
