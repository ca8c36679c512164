"""A split during a scrub leaves the outvoted value in the child shard, which serves it.

Promise: a scrub rebuilds a replica that differs, and the wrong version is not served.
Trigger: one cell of node 2 is silently wrong. `shard split` moves its key while a scrub hashes the
shard. The scrub then outvotes node 2.
Cause: store_children (src/worker/child_creator.cc) copies the parent's cell condition once, and the
verdict and the logged mismatch (src/worker/scrub_coordinator.cc) reach only the parent.

Expected after node 2 has logged "is damaged": a strong read returns the written value or fails.
--control leaves out the split.
"""

import itertools
import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import Client, Request, report_result, try_request, wait_until

# Node 2 is the preferred leader of shard 0, so the split does not move it and end the scrub.
with ConflictCluster(3, 3, scrub_interval="15s", scrub_bytes_per_second="1MiB") as cluster:
    def get_commit_index():
        return cluster.get_status()["shards"][0]["commit_index"]

    def transfer_leadership(node_id):
        cluster.require_command("shard", "transfer", 0, node_id)
        assert wait_until(lambda: cluster.get_status()["shards"][0]["leader"] == node_id, 20)

    def is_in_first_shard(key):
        old_index = get_commit_index()
        for _ in range(10):
            try_request(client, Request().set_field(key, "coins", 0))
        return get_commit_index() >= old_index + 10

    def read_balance():
        return try_request(client, Request(timeout=2).get_field(key, "coins"))

    cluster.start_cluster(faulty_node_id=2)
    client = Client(cluster.config)
    key = next(key for index in itertools.count() if is_in_first_shard(key := f"bank:{index}"))
    transfer_leadership(3)
    session = client.open_session()
    session.execute_request(Request("causal").set_field(key, "coins", BALANCE))
    session.execute_request(Request().set_field(key, "name", "first"))
    cluster.write_accounts(400)
    transfer_leadership(2)
    assert int(read_balance()) != BALANCE, "the cell of node 2 has not changed"
    time.sleep(1)
    idle_index = get_commit_index()
    assert wait_until(lambda: get_commit_index() > idle_index, 30), "no scrub has appended a marker"
    time.sleep(1)
    assert "is damaged" not in cluster.read_log(2), "the scrub has ended before the split"
    if "--control" not in sys.argv:
        print(cluster.require_command("shard", "split", 0, "--at", 65536))
    assert wait_until(lambda: "is damaged" in cluster.read_log(2), 40), "no scrub has ended"
    print(*(line for line in cluster.read_log(2).splitlines() if "is damaged" in line))
    time.sleep(1)
    value = read_balance()
    print(cluster.run_command("status").stdout)
    report_result(not isinstance(value, bytes) or int(value) == BALANCE,
                  f"after the verdict, a strong read of {BALANCE} returns {value!r}")
