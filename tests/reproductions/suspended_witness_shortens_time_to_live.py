"""One suspended follower makes a replayed write expire before it was submitted, and its idempotency
key with it.

Promises (docs/guarantees.md): a time to live counts from an instant between submission and reply,
no minority of wrong clocks makes a record expire before its deadline, and of all requests with one
idempotency key at most one takes effect within its time to live.

Steps, with 3 replicas (--replicas 5 suspends two followers):
1. A follower's machine is suspended for 12 s, during which its clocks stand still.
2. The leader's machine stops. A client submits a purchase with an idempotency key and a lock, both
for 10 s.
3. The follower resumes. The new leader replays the purchase, and the client gets OK.
4. About 1 s after the submission, the client reads the lock and repeats the purchase.

Expected: the lock exists and coins are debited once, or the requests are refused.
Got: the lock is absent, the repeat has is_repeat=False, and coins are debited twice.
--control: the follower is stopped for as long, but its clocks run.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, Request, TandemKVError, report_result
from time_support import IS_CONTROL, ClockCluster, get_option, try_execute

REPLICA_COUNT = get_option("--replicas", 3)
SUSPENSION_SECONDS = 12
TIME_TO_LIVE_SECONDS = 10


def make_purchase():
    return (
        Request()
        .increment_field("player:1", "coins", -30)
        .set_field("lock:1", "owner", "a")
        .set_expiry("lock:1", TIME_TO_LIVE_SECONDS)
        .set_idempotency_key("order:1", TIME_TO_LIVE_SECONDS)
    )


with ClockCluster(REPLICA_COUNT, REPLICA_COUNT) as cluster, ThreadPoolExecutor(1) as pool:
    cluster.start_cluster()
    leader_id = cluster.get_leader()
    suspended_ids = [node_id for node_id in cluster.founder_ids if node_id != leader_id][
        : REPLICA_COUNT // 2
    ]
    with Client(cluster.config, default_timeout=8) as client:
        session = client.open_session()
        for index in range(20):  # Opens the connections to all witnesses.
            session.execute_request(Request().set_field(f"warmup:{index}", "field", 1))
        session.execute_request(Request().set_field("player:1", "coins", 100))
        time.sleep(1)
        cluster.signal_nodes(signal.SIGSTOP, *suspended_ids)
        time.sleep(SUSPENSION_SECONDS)
        cluster.signal_nodes(signal.SIGSTOP, leader_id)
        submission_time = time.monotonic()
        purchase = pool.submit(try_execute, session, make_purchase())
        time.sleep(0.05)
        cluster.stop_nodes(leader_id)
        cluster.resume_suspended_nodes(
            *suspended_ids, stopped_seconds=0 if IS_CONTROL else SUSPENSION_SECONDS
        )
        first_reply = purchase.result()
        lock_reply = try_execute(session, Request().get_field("lock:1", "owner"))
        repeat_reply = try_execute(session, make_purchase())
        elapsed_seconds = time.monotonic() - submission_time
        coins = (
            session.execute_request(Request().get_field("player:1", "coins"))
            .results[0]
            .get_integer()
        )
    assert elapsed_seconds < TIME_TO_LIVE_SECONDS - 1.5, f"elapsed_seconds={elapsed_seconds}"
    is_lock_lost = (
        not isinstance(first_reply, TandemKVError)
        and not isinstance(lock_reply, TandemKVError)
        and lock_reply.results[0].value is None
    )
    report_result(
        not is_lock_lost and coins >= 70,
        (
            f"first_reply={type(first_reply).__name__} is_lock_lost={is_lock_lost} "
            f"is_repeat={getattr(repeat_reply, 'is_repeat', repeat_reply)} coins={coins} (expected"
            " 70)"
            f" elapsed_seconds={elapsed_seconds:.1f} time_to_live_seconds={TIME_TO_LIVE_SECONDS}"
        ),
    )
