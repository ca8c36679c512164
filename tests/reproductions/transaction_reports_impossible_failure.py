"""A transaction reports a failed condition that no state of the database can produce.

Promise: strict serializability, operations run in order.
Steps: transactions move a sword between two players on different shards, so exactly one of them has
it at every instant. Another request runs `require_absent(order, done)`, which is always true and is
the decider's part, `require_equal(first, sword, 1)`, and `require_equal(second, sword, 0)`. A proxy
delays its part for the first player, and the sword moves to that player after the second has voted.
Expected: success, or ConditionFailed at operation 1. If operation 1 holds, so does operation 2.
Got: ConditionFailed at operation 2. A no vote takes no lock, so the votes are of different
instants.
--control moves the sword before the request.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from protocol_support import IS_CONTROL, NodeProxy, execute_request, find_key, get_leaders
from report_support import BASE_PORT, Client, FaultCluster, Request, TandemKVError, report_result

SHARD_COUNT = 3
order, first, second = (find_key("record", shard, SHARD_COUNT) for shard in range(SHARD_COUNT))
check = Request(decider=order).require_absent(order, "done")
check.require_equal(first, "sword", 1).require_equal(second, "sword", 0)


def move_sword(session, value):
    session.execute_request(
        Request().set_field(first, "sword", value).set_field(second, "sword", 1 - value))


with FaultCluster(3, SHARD_COUNT) as cluster:
    cluster.start_cluster()
    _, first_leader, second_leader = get_leaders(cluster)[:SHARD_COUNT]
    assert first_leader != second_leader
    proxy = NodeProxy(BASE_PORT + 50, BASE_PORT + first_leader)
    proxy_config = cluster.directory / "proxy.toml"
    proxy_config.write_text(
        cluster.config.read_text().replace(f':{BASE_PORT + first_leader}"', f':{BASE_PORT + 50}"'))
    outcome_counts = collections.Counter()
    with Client(cluster.config, default_timeout=15) as trader, ThreadPoolExecutor(1) as pool:
        trade_session = trader.open_session()
        for _ in range(5):
            # A new client knows of no contention, so it sends both prepares at once.
            with Client(proxy_config, default_timeout=15, use_witnesses=False) as client:
                session = client.open_session()
                move_sword(trade_session, int(IS_CONTROL))
                for key in (order, first, second):
                    session.execute_request(Request().get_field(key, "sword"))
                proxy.forwards_requests.clear()
                future = pool.submit(execute_request, session, check)
                time.sleep(0.2)
                assert not future.done(), "the client has bypassed the proxy"
                move_sword(trade_session, 1)
                proxy.forwards_requests.set()
                outcome = future.result()
            is_error = isinstance(outcome, TandemKVError)
            outcome_counts[f"failed at {outcome.failed_operation_index}" if is_error else "ok"] += 1
    report_result(set(outcome_counts) <= {"ok", "failed at 1"}, dict(outcome_counts))
