"""The only node of a cluster adopts a clock that was set back by less than a pause of its process.

Its inputs are those of a forward jump of the monotonic clock, after which the records must not
expire (journal/bugs/clocks/backward-jump-during-restart-revives-record.md).

Steps: write a record with a time to live of 5 s. Pause the node, set its wall clock back by 5 s,
and continue it 6 s later. Read. Correct the clock, and read again.
Expected: the first read finds no record or fails, and the second finds none. Got: it exists.
--control: the wall clock stays correct.
"""

import signal
import time

from report_support import Client, Request, TandemKVError, report_result, try_request
from time_support import IS_CONTROL, ClockCluster

with ClockCluster(1, 1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=20) as client:
        client.open_session().execute_request(
            Request().set_field("lock:1", "owner", "a").set_expiry("lock:1", 5)
        )
        cluster.signal_nodes(signal.SIGSTOP, 1)
        time.sleep(6)
        cluster.set_faults(1, clock_offset_seconds=0 if IS_CONTROL else -5)
        cluster.signal_nodes(signal.SIGCONT, 1)
        first_owner = try_request(client, Request().get_field("lock:1", "owner"))
        cluster.set_faults(1)
        second_owner = try_request(client, Request().get_field("lock:1", "owner"))
    report_result(
        (first_owner is None or isinstance(first_owner, TandemKVError)) and second_owner is None,
        f"{first_owner=}; corrected: {second_owner=}")
