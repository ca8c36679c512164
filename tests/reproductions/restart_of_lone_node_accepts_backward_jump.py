"""A restart makes the only node of a cluster accept a backward jump of its wall clock.

Promises (docs/guarantees.md, Deadlines): a cluster of one node ignores jumps of more than 250 ms,
also across restarts. No request that starts after the deadline finds the record.

Steps: set the node's wall clock back by 15 s, and wait for 17 s. Write a record with a time to live
of 3 s, and restart the node. Read the record 6 s after the write.

Expected: the record is absent.
Got: it is found, with about 12 s to live.
--control: the node is not restarted.
"""

import signal
import time

from report_support import Client, Request, report_result, wait_until
from time_support import IS_CONTROL, ClockCluster

JUMP_SECONDS = 15

with ClockCluster(1, 1) as cluster:
    cluster.start_cluster()
    time.sleep(2)
    cluster.set_faults(1, clock_offset_seconds=-JUMP_SECONDS)
    time.sleep(JUMP_SECONDS + 2)
    with Client(cluster.config, default_timeout=20) as client:
        session = client.open_session()
        session.execute_request(Request().set_field("lock", "owner", "a").set_expiry("lock", 3))
        write_time = time.monotonic()
        if not IS_CONTROL:
            cluster.stop_nodes(1, signal_number=signal.SIGTERM)
            cluster.start_nodes(1)
        wait_until(lambda: time.monotonic() > write_time + 6, 10)
        owner, time_to_live = session.execute_request(
            Request().get_field("lock", "owner").get_time_to_live("lock")).results
    report_result(owner.value is None, f"3 s after the deadline: {owner}, {time_to_live}")
