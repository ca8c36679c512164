"""An exception from a signal handler (Ctrl-C, SIGALRM) that meets an interrupting reply disables
the session for ever.

Promise: after a cancelled Python call, the next call reports the interruption, and the session
stays usable.
Steps: the only node is paused, so each write with a timeout of 2 ms fails and interrupts its
session. A timer raises KeyboardInterrupt from SIGALRM after 1 to 3 ms, as an application's own
deadline would. This is done on 3,000 sessions. The node is resumed, and each session then tries a
read up to 10 times.
Expected: every session succeeds again, at the latest with its second read.
Got: some sessions fail every request, with "it was submitted before the application had received
the ... reply".
--control sets no timer.
"""

import random
import signal

from clients_support import IS_CONTROL
from report_support import Client, FaultCluster, Request, TandemKVError, report_result, wait_until

SESSION_COUNT = 3000


def run_interrupted_write(session, index):
    request = Request("causal", timeout=0.002).set_field(f"player:{index}", "position", "3,4")
    try:
        try:
            signal.setitimer(signal.ITIMER_REAL, 0 if IS_CONTROL else random.uniform(0.001, 0.003))
            session.execute_request(request)
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
    except (KeyboardInterrupt, TandemKVError):
        pass


def find_permanent_error(session):
    for _ in range(10):
        try:
            session.execute_request(Request().get_field("player:0", "position"))
            return None
        except TandemKVError as error:
            last_error = error
    return last_error


with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    with Client(cluster.config, default_timeout=10) as client:
        sessions = [client.open_session() for _ in range(SESSION_COUNT)]
        sessions[0].execute_request(Request().set_field("player:0", "position", "0,0"))
        cluster.nodes[1].send_signal(signal.SIGSTOP)
        for index, session in enumerate(sessions):
            run_interrupted_write(session, index)
        cluster.nodes[1].send_signal(signal.SIGCONT)
        cluster.require_health()
        assert wait_until(lambda: not find_permanent_error(client.open_session()), 30)
        errors = [error for error in map(find_permanent_error, sessions) if error]
    report_result(
        not errors, f"{len(errors)} of {SESSION_COUNT} sessions fail every request: {errors[:1]}"
    )
