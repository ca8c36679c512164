"""`node add` moves a majority of every shard into one zone, and `status` stays healthy.

Promise: docs/operations.md (Failure domains): a change that ends the tolerance of a zone's loss is
refused, or at least reported by `status`. The text names only `drain`, `remove` and `replace`.
Steps: replica_count=5 on three machines with two nodes each, one machine in each of the zones a, b
and c. Add two machines in zone a with `node add 7 8`. Kill the nodes of zone a, and read.
Expected: the records are readable, as before the addition; or `node add` refuses, or `status
--check` fails.
Got: `node add` and `status --check` succeed. Zone a has three of the five voters of every shard,
and no shard serves.
--control adds one machine in zone a and one in zone b.
"""


from membership_support import IS_CONTROL, LabelledCluster
from report_support import report_result, wait_until

LABELS = {
    node_id: ("aabbcc"[node_id - 1], f"machine-{(node_id + 1) // 2}") for node_id in range(1, 7)
}
LABELS |= {7: ("a", "machine-4"), 8: ("b" if IS_CONTROL else "a", "machine-5")}

with LabelledCluster(LABELS, node_count=6, shard_count=6) as cluster:
    cluster.start_cluster()
    cluster.write_coins(100)
    assert not cluster.list_concentrated_shards(
        "a"
    ), "the initial placement has a majority in zone a"
    for node_id in (7, 8):
        cluster.start_additional_node(node_id)
    result = cluster.run_command("node", "add", 7, 8)
    is_healthy = wait_until(cluster.is_healthy, 10)
    print(
        f"node add exited with {result.returncode}; is_healthy={is_healthy}; "
        f"shards with a majority in zone a: {cluster.list_concentrated_shards('a')}"
    )
    cluster.stop_nodes(*[node_id for node_id, (zone, _) in LABELS.items() if zone == "a"])
    wait_until(lambda: cluster.read_coins() == {"100": 40}, 10)
    counts = cluster.read_coins()
    report_result(
        counts == {"100": 40} or not is_healthy,
        f"strong reads of 40 records without zone a: {counts}",
    )
