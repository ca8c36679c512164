"""A forward jump of one node's monotonic clock expires its records early, if that node is a clock
quorum alone.

Promises (docs/guarantees.md): a cluster of one node ignores clock jumps of more than 250 ms, and no
minority of wrong clocks makes a record expire before its deadline. docs/rules, X2: no node's
monotonic clock can raise the lower bound.

Steps, with replica_count = 1 on one node (--nodes 3: on three, of which the other two are paused
for 4 s):
1. Write a record with a time to live of 1 hour.
2. The leader's monotonic clock jumps 2 hours ahead. Its wall clock stays correct.

Expected: the record exists, or the read is refused. Got: it is deleted, and `status` blames the
correct wall clock.
--control: the wall clock jumps instead.
"""

import signal
import time

from report_support import Client, Request, report_result, try_request
from time_support import IS_CONTROL, ClockCluster, get_option

with ClockCluster(get_option("--nodes", 1), 1) as cluster:
    cluster.start_cluster()
    leader_id = cluster.get_leader()
    other_ids = [node_id for node_id in cluster.founder_ids if node_id != leader_id]
    with Client(cluster.config) as client:
        client.open_session().execute_request(
            Request().set_field("lock:1", "owner", "a").set_expiry("lock:1", 3600)
        )
        cluster.signal_nodes(signal.SIGSTOP, *other_ids)
        time.sleep(3)
        cluster.set_faults(
            leader_id,
            **{"clock_offset_seconds" if IS_CONTROL else "monotonic_offset_seconds": 7200},
        )
        time.sleep(1)
        owners = [try_request(client, Request().get_field("lock:1", "owner"))]
        problems = [
            line.strip()
            for line in cluster.run_command("status").stdout.splitlines()
            if "its clock" in line
        ]
        cluster.signal_nodes(signal.SIGCONT, *other_ids)
        time.sleep(2)
        owners.append(try_request(client, Request().get_field("lock:1", "owner")))
    report_result(None not in owners, f"owners={owners} status={problems}")
