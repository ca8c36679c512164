"""With one replica per shard, nothing resolves a conflict between a move's source and its copy.

Promise (docs/operations.md, Damaged data): a scrub checks each new copy, and `shard rebuild` of the
node with the wrong version ends `replicas differ`.

Steps, with 2 nodes, 1 shard on node 1, and replica_count = 1:
1. Write a balance. Drain node 1. Node 2 changes one digit of the snapshot, as a memory error would.
2. `status` reports a conflict. Run `shard rebuild 0 2`.
3. If that does not help, undrain node 1, which cancels the move.

Expected: the shard serves the right balance again.
Got: the command answers that node 2 "has the only replica". The balance stays refused.
--control leaves out the memory error.
"""

import sys

from conflict_support import BALANCE, ConflictCluster
from report_support import Client, Request, report_result, wait_until


def has_right_balance():
    return cluster.read_balance() == str(BALANCE).encode()


with ConflictCluster(2, 1, 1) as cluster:
    cluster.start_cluster(faulty_node_id=None if "--control" in sys.argv else 2)
    assert cluster.get_status()["shards"][0]["voters"] == [1]
    with Client(cluster.config) as client:
        client.open_session().execute_request(Request().set_field("player", "coins", BALANCE))
    cluster.require_command("node", "drain", 1, "--no-wait")
    assert wait_until(
        lambda: cluster.has_conflict() or cluster.get_status()["shards"][0]["voters"] == [2], 30)
    for command in (("shard", "rebuild", 0, 2), ("node", "undrain", 1, "--no-wait")):
        if cluster.has_conflict():
            result = cluster.run_command(*command)
            print(*command, "exits with", result.returncode, result.stderr)
            wait_until(has_right_balance, 15)
    print(cluster.run_command("status").stdout)
    report_result(has_right_balance(), f"the read returns {cluster.read_balance()!r}")
