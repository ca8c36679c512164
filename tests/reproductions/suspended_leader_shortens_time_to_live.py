"""A suspended leader that keeps its term commits strong requests at the time before its suspension.

Promises (docs/guarantees.md): a clock that cannot be outvoted causes `unavailable`.

Steps, on 3 nodes with --replicas 1, or with --replicas 3 and one follower stopped, so that nobody
is elected:
1. A record gets a time to live of 3 s. The leader's machine is suspended for 12 s, and its clocks
stand still.
2. Just before it resumes, a client submits a strong read of that record, and a purchase with an
idempotency key of 10 s.
3. The client repeats the purchase 2 s later.

Expected: the read finds nothing and coins are debited once, or the requests are refused.
Got: the strong read finds the record 10 s after its deadline, and coins are debited twice.
--control: the leader is stopped for as long, but its clocks run.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, Request, report_result, try_request
from time_support import IS_CONTROL, ClockCluster, get_option

REPLICA_COUNT = get_option("--replicas", 1)
SUSPENSION_SECONDS = 12


def make_purchase():
    return Request().increment_field("player:1", "coins", -30).set_idempotency_key("order:1", 10)


with ClockCluster(3, REPLICA_COUNT) as cluster, ThreadPoolExecutor(2) as pool:
    cluster.start_cluster()
    leader_id = cluster.get_leader()
    with Client(cluster.config, default_timeout=6) as client:
        if REPLICA_COUNT == 3:
            cluster.stop_nodes(leader_id % 3 + 1)
        client.open_session().execute_request(
            Request()
            .set_field("player:1", "coins", 100)
            .set_field("lock:1", "owner", "a")
            .set_expiry("lock:1", 3)
        )
        time.sleep(1)
        cluster.signal_nodes(signal.SIGSTOP, leader_id)
        time.sleep(SUSPENSION_SECONDS)
        submission_time = time.monotonic()
        read = pool.submit(try_request, client, Request().get_field("lock:1", "owner"))
        purchase = pool.submit(try_request, client, make_purchase())
        time.sleep(0.03)
        cluster.resume_suspended_nodes(
            leader_id, stopped_seconds=0 if IS_CONTROL else SUSPENSION_SECONDS
        )
        purchase.result()
        time.sleep(2)
        try_request(client, make_purchase())
        assert time.monotonic() - submission_time < 8.5
        coins = (
            client.open_session()
            .execute_request(Request().get_field("player:1", "coins"))
            .results[0]
            .get_integer()
        )
    report_result(
        read.result() != b"a" and coins >= 70,
        f"read_after_deadline={read.result()!r} coins={coins} (expected 70)",
    )
