"""The only node of a cluster accepts a backward jump of its wall clock while it is stopped.

Promises (docs/guarantees.md, Deadlines): a cluster of one node ignores jumps of more than 250 ms,
also across restarts. No request that starts after the deadline finds the record.

Steps: write a record with a time to live of 5 s, and stop the node. Set its wall clock back by
10 s, and start it after 11 s. Read the record. Correct the clock, and read again.

Expected: the first read finds no record or fails, and the second finds none.
Got: it is found 6 s after its deadline.
--control: the wall clock is set back by 20 s, which exceeds the downtime.
"""

import signal
import time

from report_support import Client, Request, TandemKVError, report_result, try_request
from time_support import IS_CONTROL, ClockCluster

with ClockCluster(1, 1) as cluster:
    cluster.start_cluster()
    time.sleep(2)
    with Client(cluster.config, default_timeout=20) as client:
        session = client.open_session()
        session.execute_request(Request().set_field("lock", "owner", "a").set_expiry("lock", 5))
        deadline = time.monotonic() + 5
        cluster.stop_nodes(1, signal_number=signal.SIGTERM)
        cluster.set_faults(1, clock_offset_seconds=-20 if IS_CONTROL else -10)
        time.sleep(11)
        cluster.start_nodes(1)
        overdue_seconds = time.monotonic() - deadline
        first_owner = try_request(client, Request().get_field("lock", "owner"))
        cluster.set_faults(1)
        second_owner = try_request(client, Request().get_field("lock", "owner"))
    report_result(
        (first_owner is None or isinstance(first_owner, TandemKVError)) and second_owner is None,
        f"{overdue_seconds:.1f} s after the deadline: {first_owner=}; corrected: {second_owner=}")
