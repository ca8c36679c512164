"""The only node of a cluster sets no time to live after its clock was corrected during a pause.

Promise (docs/guarantees.md, Deadlines): a cluster of one node ignores jumps of its clock, and a
correction ends a refusal.
Steps, without NTP: write a record with a time to live of an hour. Set the wall clock ahead by 3 s,
which the node ignores. Pause the node for 4 s, and correct the clock meanwhile. Renew the record.
Expected: that succeeds, since the wall clock and the cluster time agree again.
Got: the renewal times out, and `status` asks for a correction of the clock.
--control corrects the clock before the pause.
"""

import signal
import time

from report_support import Client, Request, report_result, try_request
from time_support import IS_CONTROL, ClockCluster

with ClockCluster(1, 1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=15) as client:
        client.open_session().execute_request(
            Request().set_field("lock:1", "owner", "a").set_expiry("lock:1", 3600)
        )
        cluster.set_faults(1, clock_offset_seconds=3)
        time.sleep(2)
        if IS_CONTROL:
            cluster.set_faults(1)
        time.sleep(1)
        cluster.signal_nodes(signal.SIGSTOP, 1)
        time.sleep(4)
        cluster.set_faults(1)
        cluster.signal_nodes(signal.SIGCONT, 1)
        owner = try_request(
            client, Request().get_field("lock:1", "owner").set_expiry("lock:1", 3600)
        )
    print(cluster.run_command("status").stdout)
    report_result(owner == b"a", f"{owner=}")
