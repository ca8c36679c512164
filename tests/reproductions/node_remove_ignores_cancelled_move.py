"""`node remove` reports success while the node is still a voter, if it cancels a move to that node.

Promise: node commands may be interrupted and repeated; `remove` drains the node before it says to
stop it.
Steps: two nodes with replica_count=1 and 60 MB of data. Run `node add 3 --no-wait`. When node 3 has
become a voter of a shard whose move has not ended, run `node remove 3`. When that has printed "Stop
its process", stop node 3.
Expected: all records are readable, or `node remove` fails.
Got: the shard has no majority for ever, since its voters still include node 3. If the move had
already removed the source, node 3 has the only copy.
--control waits for the end of the move before `node remove`.
"""

import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result, wait_until


def is_voter_of_moving_shard(status, node_id):
    return any(
        node_id in shard["voters"] and shard["shard"] in [move["shard"] for move in status["moves"]]
        for shard in status["shards"]
    )


def run_scenario():
    """Returns the counts of the reads after the removal."""
    with MembershipCluster(node_count=2, replica_count=1, shard_count=4) as cluster:
        cluster.start_nodes(1, 2)
        cluster.require_command("cluster", "create")
        cluster.require_health()
        cluster.write_accounts(2000)
        cluster.write_coins(100)
        cluster.start_additional_node(3)
        cluster.require_command("node", "add", 3, *(() if IS_CONTROL else ("--no-wait",)))
        deadline = time.monotonic() + 30
        while (status := cluster.get_status())["moves"] and not is_voter_of_moving_shard(status, 3):
            assert time.monotonic() < deadline, "the move does not advance"
        result = cluster.run_command("node", "remove", 3)
        if result.returncode == 0:
            cluster.terminate_nodes(3)
        print(
            f"node remove exited with {result.returncode}: {result.stdout}{result.stderr}", end=""
        )
        if not wait_until(lambda: cluster.read_coins() == {"100": 40}, 15):
            print(cluster.run_command("status").stdout)
        return cluster.read_coins()


for attempt_index in range(
    3
):  # The leader polls the map every 100 ms, and may be faster than the signal.
    counts = run_scenario()
    if counts != {"100": 40}:
        break
report_result(
    counts == {"100": 40}, f"strong reads of 40 records after the removed node stopped: {counts}"
)
