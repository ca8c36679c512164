"""A cluster of one node expires records early after equal jumps of its two clocks.

Promise (docs/guarantees.md, Deadlines): a cluster of one node ignores jumps of more than 250 ms.

Steps, with 1 node:
1. Write a record that expires in 10 minutes.
2. Advance the wall clock by an hour, and 3 s later the monotonic clock by an hour.

Expected: a read returns the record, or fails. Got: the record has expired.
--control advances the monotonic clock by 100 s less.
"""

import sys
import time

from report_support import Client, FaultCluster, Request, report_result, try_request

with FaultCluster(1, 1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        client.open_session().execute_request(
            Request().set_field("lock", "owner", "a").set_expiry("lock", 600))
    for offset_seconds in (0, 3500 if "--control" in sys.argv else 3600):
        cluster.set_faults(1, clock_offset_seconds=3600, monotonic_offset_seconds=offset_seconds)
        time.sleep(3)
    with Client(cluster.config) as client:
        owner = try_request(client, Request().get_field("lock", "owner"))
    report_result(owner is not None, f"owner={owner!r}")
