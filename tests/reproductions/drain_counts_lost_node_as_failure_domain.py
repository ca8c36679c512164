"""`node drain` gives one zone a majority without --allow-reduced-tolerance, if another node is
marked lost.

Promise: `drain`, `remove` and `replace` refuse to give one zone or machine a shard's majority.
Steps: replica_count=3 on six machines, two in each of the zones a, b and c. Node 6 of zone c dies,
and the automatic repair (repair_delay=2s) moves its replicas to node 5. Run `node remove 5`, the
last live node of zone c.
Expected: a refusal, or no zone has a majority of any shard.
Got: the command succeeds, and every shard has two of its three voters in one zone.
--control drains node 6 instead of waiting for the repair.
"""


from membership_support import IS_CONTROL, LabelledCluster
from report_support import report_result, wait_until

LABELS = {node_id: ("aabbcc"[node_id - 1], f"machine-{node_id}") for node_id in range(1, 7)}


def is_repaired(status):
    return (
        status["evacuations"]
        and not status["moves"]
        and all(6 not in shard["voters"] for shard in status["shards"])
    )


with LabelledCluster(
    LABELS, node_count=6, replica_count=3, shard_count=6, repair_delay=None if IS_CONTROL else "2s"
) as cluster:
    cluster.start_cluster()
    cluster.stop_nodes(6)
    if IS_CONTROL:
        cluster.require_command("node", "drain", 6)
    assert wait_until(lambda: is_repaired(cluster.get_status()), 60), cluster.run_command(
        "status"
    ).stdout
    assert not any(
        map(cluster.list_concentrated_shards, "abc")
    ), "the repair has reduced the tolerance"
    result = cluster.run_command("node", "remove", 5)
    print(
        f"node remove exited with {result.returncode}: {result.stdout}{result.stderr[-300:]}",
        end="",
    )
    shards_by_zone = {zone: cluster.list_concentrated_shards(zone) for zone in "abc"}
    report_result(
        not any(shards_by_zone.values()), f"shards with a majority in one zone: {shards_by_zone}"
    )
