"""One suspended follower makes a replayed write find, and renew, a record long after its deadline.

Promise (docs/guarantees.md): no request that starts after the deadline finds the record.

Steps, with 3 replicas (--replicas 5 suspends two followers):
1. A lock is written with a time to live of 3 s. A follower's machine is suspended for 10 s, and its
clocks stand still.
2. The leader's machine stops. 8 s after the deadline, a client submits "if the owner is a, remove
the deadline".
3. The follower resumes, and the new leader replays the request.

Expected: ConditionFailed, or a refusal. Got: OK, and the expired lock exists without a deadline.
--control: the follower is stopped for as long, but its clocks run.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, Request, TandemKVError, report_result
from time_support import IS_CONTROL, ClockCluster, get_option, try_execute

REPLICA_COUNT = get_option("--replicas", 3)
SUSPENSION_SECONDS = 10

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
        session.execute_request(Request().set_field("lock:1", "owner", "a").set_expiry("lock:1", 3))
        latest_deadline = time.monotonic() + 3
        time.sleep(1)
        cluster.signal_nodes(signal.SIGSTOP, *suspended_ids)
        time.sleep(SUSPENSION_SECONDS)
        cluster.signal_nodes(signal.SIGSTOP, leader_id)
        seconds_after_deadline = time.monotonic() - latest_deadline
        renewal = pool.submit(
            try_execute,
            session,
            Request().require_equal("lock:1", "owner", "a").clear_expiry("lock:1"),
        )
        time.sleep(0.05)
        cluster.stop_nodes(leader_id)
        cluster.resume_suspended_nodes(
            *suspended_ids, stopped_seconds=0 if IS_CONTROL else SUSPENSION_SECONDS
        )
        reply = renewal.result()
        owner = session.execute_request(Request().get_field("lock:1", "owner")).results[0].value
    report_result(
        isinstance(reply, TandemKVError) and owner is None,
        (
            f"reply={type(reply).__name__} owner={owner} "
            f"seconds_after_deadline={seconds_after_deadline:.1f}"
        ),
    )
