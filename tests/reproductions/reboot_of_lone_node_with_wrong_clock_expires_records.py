"""The only node of a cluster expires its records early if its clock stays ahead after a reboot.

Its inputs are those of a real downtime (journal/bug-lone-node-starts-with-wrong-clock.md).

Steps: write a record with a time to live of 1 hour. Stop the node, clear its runtime directory, set
its wall clock a day ahead, and start it. Read.
Expected: the record exists. Got: it does not exist.
--control: the wall clock stays correct.
"""

import signal

from report_support import DAY_SECONDS, Client, Request, report_result
from time_support import IS_CONTROL, ClockCluster

with ClockCluster(1, 1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        client.open_session().execute_request(
            Request().set_field("lock:1", "owner", "a").set_expiry("lock:1", 3600)
        )
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    cluster.clear_runtime_directory(1)
    cluster.set_faults(1, clock_offset_seconds=0 if IS_CONTROL else DAY_SECONDS)
    cluster.start_nodes(1)
    with Client(cluster.config, default_timeout=90) as client:
        reply = client.open_session().execute_request(Request().get_field("lock:1", "owner"))
    owner = reply.results[0].value
    report_result(owner is not None, f"owner={owner!r}")
