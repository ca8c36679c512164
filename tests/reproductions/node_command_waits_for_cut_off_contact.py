"""`node remove` never ends if the node that it polls is cut off from its peers.

Promise (docs/operations.md): the `node` commands print their progress until no replica is moving.
The nodes of `node drain` and `node remove` may be dead.
Steps: six nodes with three replicas per shard. Run `node remove 6`. Once it has printed its
progress, cut node 6 off from the other nodes, but not from the operator.
Expected: the command ends when the moves have, and removes node 6.
Got: `status` shows no move, but the command keeps reading the old map of node 6 in silence.
--control kills node 6 instead.
"""

from membership_support import IS_CONTROL
from partition_support import RoutedCluster
from report_support import report_result, wait_until

with RoutedCluster(6, 3, shard_count=12, snapshot_bytes_per_second="2MiB") as cluster:
    cluster.start_cluster()
    cluster.write_accounts(600)
    command = cluster.spawn_process("remove", "node", "remove", 6)
    assert wait_until(lambda: "replicas moving" in cluster.read_log("remove"), 20)
    if IS_CONTROL:
        cluster.stop_nodes(6)
    else:
        cluster.network.partition_nodes([6], [1, 2, 3, 4, 5])
    assert wait_until(lambda: not cluster.get_status()["moves"], 60), "the moves do not end"
    wait_until(lambda: command.poll() is not None, 25)
    report_result(
        command.poll() == 0,
        f"after the last move, the exit status of `node remove` is {command.poll()}, and its"
        f" output {cluster.read_log('remove')!r}",
    )
