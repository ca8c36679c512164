"""The only node of a cluster expires its records early if it restarts with its clock a day ahead.

A running node ignores this jump. After a restart within one boot, the monotonic clock still shows
that no day has passed. After a reboot nothing does.

Steps: write a record with a time to live of 1 hour. Stop the node, set its wall clock a day ahead,
and start it without a reboot. Read.
Expected: the record exists, or the read is refused. Got: it does not exist.
--control: the wall clock stays correct.
"""

import signal
import time

from report_support import DAY_SECONDS, Client, Request, report_result, try_request, wait_until
from time_support import IS_CONTROL, ClockCluster

with ClockCluster(1, 1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        client.open_session().execute_request(
            Request().set_field("lock:1", "owner", "a").set_expiry("lock:1", 3600)
        )
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    cluster.set_faults(1, clock_offset_seconds=0 if IS_CONTROL else DAY_SECONDS)
    cluster.start_nodes(1)
    assert wait_until(lambda: cluster.run_command("get", "lock:2", "owner").returncode == 2, 30)
    time.sleep(2)
    with Client(cluster.config) as client:
        owner = try_request(client, Request().get_field("lock:1", "owner"))
    report_result(owner is not None, f"owner={owner!r}")
