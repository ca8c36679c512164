"""A subscriber gets every committed write, or a gap (docs/changes.md).

Steps: 20 writes of 2,000 fields each are queued for a blocking Python subscription. Each call of
take_notification has a timeout of 0.5 ms by SIGALRM, and is repeated without one if that raises.
Expected: 20 notifications, or a gap. Got: an interrupted call discards its notification silently.

--control sets no timer.
"""

import signal
import time

from clients_support import IS_CONTROL
from report_support import Client, FaultCluster, Request, report_result

WRITE_COUNT = 20


class AlarmError(Exception):
    pass


def raise_inside_package(signal_number, frame):
    # Outside the package, the caller itself could drop a notification that was returned to it.
    if frame.f_globals["__name__"].startswith("tandemkv"):
        raise AlarmError


with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    signal.signal(signal.SIGALRM, raise_inside_package)
    with Client(cluster.config, default_timeout=20) as client:
        subscription, session = client.subscribe_key("guild"), client.open_session()
        subscription.take_notification(20)
        for version in range(WRITE_COUNT):
            request = Request()
            for index in range(2000):
                request.set_field("guild", str(index), version)
            session.execute_request(request)
        time.sleep(2)
        kinds, has_timer = [], not IS_CONTROL
        while True:
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.0005 if has_timer else 0)
                kinds.append(subscription.take_notification(2).kind.name)
                has_timer = not IS_CONTROL
            except AlarmError:
                has_timer = False
            except TimeoutError:
                break
        report_result(
            len(kinds) == WRITE_COUNT or "GAP" in kinds,
            f"{len(kinds)} notifications for {WRITE_COUNT} writes, of the kinds {set(kinds)}",
        )
