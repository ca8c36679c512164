"""The only node of a cluster adopts the correction of a forward jump as a backward jump.

Promises (docs/guarantees.md, Deadlines): a cluster of one node ignores jumps of more than 250 ms,
also across restarts. No request that starts after the deadline finds the record.

Steps: the node's wall clock jumps 10 s ahead, which the node ignores. Write a record with a time to
live of 5 s. Stop the node, correct its wall clock, and start it after 11 s. Read the record.

Expected: the record is absent, and `status --check` passes.
Got: it is found 6 s after its deadline, and `status` calls the correct clock 10 s ahead.
--control: the wall clock is corrected 2 s before the node stops.
"""

import signal
import time

from report_support import Client, Request, report_result
from time_support import IS_CONTROL, ClockCluster

JUMP_SECONDS = 10

with ClockCluster(1, 1) as cluster:
    cluster.start_cluster()
    time.sleep(2)
    cluster.set_faults(1, clock_offset_seconds=JUMP_SECONDS)
    time.sleep(2)
    if IS_CONTROL:
        cluster.set_faults(1)
        time.sleep(2)
    with Client(cluster.config, default_timeout=20) as client:
        session = client.open_session()
        session.execute_request(Request().set_field("lock", "owner", "a").set_expiry("lock", 5))
        deadline = time.monotonic() + 5
        cluster.stop_nodes(1, signal_number=signal.SIGTERM)
        cluster.set_faults(1)
        time.sleep(JUMP_SECONDS + 1)
        cluster.start_nodes(1)
        overdue_seconds = time.monotonic() - deadline
        (owner,) = session.execute_request(Request().get_field("lock", "owner")).results
    clock_problem = cluster.get_status()["nodes"][0]["clock_problem"]
    report_result(
        owner.value is None and not clock_problem,
        f"{overdue_seconds:.1f} s after the deadline: {owner.value=}, {clock_problem=}",
    )
