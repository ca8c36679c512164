"""`status` reports a shard whose replicas differ as unavailable, and `shard rebuild` repairs it.

A replica that was filled by a snapshot does not count in the scrub. So one intact replica stands
against one divergent replica, and the shard refuses the record until an operator runs `shard
rebuild`.

Steps, with 3 nodes and 1 shard that node 1 leads:
1. Write a value. A preloaded library changes one byte of it in node 2's cell, as a memory error
   would.
2. Give node 3 an empty directory. It gets a snapshot from node 1, which starts a scrub.
3. Read another record, and the value.

Expected: node 3 is only a copy of node 1, so nothing shows which version is right. The shard
refuses the value, serves the other record, and `status` counts it as unavailable. After `shard
rebuild 0 2`, both reads succeed within 30 s, and return the written values.
Got: `status` counts the shard as available.
--control leaves out the changed byte.
"""

import shutil
import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import Client, Request, report_result, try_request, wait_until

with ConflictCluster(3, 1) as cluster:
    cluster.start_cluster(faulty_node_id=None if "--control" in sys.argv else 2)
    cluster.transfer_leadership(1)
    client = Client(cluster.config)
    client.open_session().execute_request(
        Request().set_field("player", "coins", BALANCE).set_field("other", "coins", 5)
    )
    time.sleep(1)
    assert (cluster.run_command("shard", "compare").returncode == 0) == ("--control" in sys.argv)
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3)
    assert wait_until(lambda: "snapshot of shard 0 to node 3" in cluster.read_log(1), 20)
    time.sleep(10)

    def read_values():
        return [
            try_request(client, Request(timeout=2).get_field(*names))
            for names in (("other", "coins"), ("player", "coins"))
        ]

    if not {"--control", "--without-operator"} & set(sys.argv):
        def is_conflict_reported():
            shard = cluster.get_status()["shards"][0]
            return not shard["is_available"] and "replicas differ" in shard["problem"]

        if not wait_until(is_conflict_reported, 30):
            report_result(False, "status hides the outage")
        other_value, value = read_values()
        if other_value != b"5" or isinstance(value, bytes):
            report_result(False, f"before the rebuild, the reads return {[other_value, value]}")
        cluster.require_command("shard", "rebuild", 0, 2)
    is_served = wait_until(lambda: read_values() == [b"5", b"%d" % BALANCE], 30)
    print(cluster.run_command("status").stdout)
    report_result(is_served, f"the reads return {read_values()}")
