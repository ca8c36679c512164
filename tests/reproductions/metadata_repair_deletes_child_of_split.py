"""A repair of metadata deletes that of a child in creation, and after a crash the node cannot
start.

Promise: a node restarts after a crash. A node may refuse to start only for a store/ that is
missing, incomplete or foreign.
Trigger: a follower with a slow WAL has stored a split's hash before it creates the child. While its
store writes the child's batch, a scrub finds one changed byte in both copies of the older metadata
tables. The node is killed between the repair's first and second checkpoint, which are 0.3 s apart
here.
Cause: DamageHandler::rewrite_metadata (src/worker/damage_handler.cc) deletes the metadata of each
shard without a Replica, which includes ReplicaSet::unfinished_children_.
--control finds the same damage after the child's creation.
"""

import time

from membership_support import IS_CONTROL
from report_support import Client, Request, TandemKVError, report_result, try_request, wait_until
from stall_support import StallingCluster
from storage_support import invert_bytes

RECORD_COUNT = 40
SCRUB_SECONDS = 6  # The first scrub begins this long after the start of the node.
CHILD_SHARD = 2
CHILD_INTEGRITY_KEY, MAP_KEY = b"\xff\xffi\x00\x02", b"\xff\xffm"


def read_table_start(copy_path):
    try:
        return copy_path.with_suffix(".table").read_bytes()[:16]
    except FileNotFoundError:
        return b""


def read_records(cluster):
    """Returns the number of each kind of outcome."""
    counts = {}
    with Client(cluster.config, default_timeout=0.5) as client:
        for index in range(RECORD_COUNT):
            outcome = try_request(client, Request().get_field(f"player:{index}", "coins"))
            kind = (
                type(outcome).__name__
                if isinstance(outcome, TandemKVError)
                else "correct"
                if outcome == b"100"
                else repr(outcome)
            )
            counts[kind] = counts.get(kind, 0) + 1
    return counts


with StallingCluster(3, 3, shard_count=1, scrub_interval=f"{SCRUB_SECONDS}s") as cluster:
    start_time = time.monotonic()
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    for index in range(RECORD_COUNT):
        cluster.require_command("set", f"player:{index}", "coins", 100)
    assert cluster.get_leader_count(3) == 0
    time.sleep(max(0, start_time + SCRUB_SECONDS - 4 - time.monotonic()))
    cluster.get_stall_path("wal").touch()
    split = cluster.spawn_process("split", "shard", "split", 0)
    deadline = time.monotonic() + 10
    while True:
        paths = cluster.list_metadata_copies()
        if CHILD_INTEGRITY_KEY in read_table_start(paths[-1]):
            break
        assert time.monotonic() < deadline, cluster.read_log("split")
        time.sleep(0.002)
    cluster.get_stall_path("store").touch()
    cluster.get_stall_path("wal").unlink()
    old_paths = paths[:-1]
    if IS_CONTROL:
        cluster.get_stall_path("store").unlink()
        time.sleep(0.5)
    for copy_path in old_paths:
        invert_bytes(copy_path, 10)
        invert_bytes(copy_path.with_suffix(".table"), 10)
    assert wait_until(lambda: "replaces damaged metadata" in cluster.read_log(3), 8), (
        cluster.read_log(3)
    )
    cluster.get_stall_path("store").unlink(missing_ok=True)
    # Each checkpoint of the repair starts with a table of the cluster map.
    known_paths, map_table_count = set(cluster.list_metadata_copies()), 0
    deadline = time.monotonic() + 2
    while map_table_count < 2 and time.monotonic() < deadline:
        for copy_path in set(cluster.list_metadata_copies()) - known_paths:
            if table_start := read_table_start(copy_path):
                known_paths.add(copy_path)
                map_table_count += MAP_KEY in table_start
        time.sleep(0.002)
    cluster.stop_nodes(3)
    cluster.start_nodes(3)
    wait_until(lambda: cluster.nodes[3].poll() is not None or cluster.is_healthy(), 20)
    print(cluster.read_log(3).strip().split("\n")[-1])
    exit_status = cluster.nodes[3].poll()
    if exit_status is None:
        cluster.run_command("shard", "transfer", CHILD_SHARD, 3)
    counts = read_records(cluster)
    report_result(
        exit_status is None and counts == {"correct": RECORD_COUNT},
        f"after the restart: exit_status={exit_status} reads={counts}",
    )
