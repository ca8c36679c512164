"""With replica_count = 1, the conversion deletes the only copy of the records, and the node then
refuses to start.

Promise: with replica_count = 1, a node whose store or WAL is damaged refuses to start and changes
nothing.
Steps: write 3,000 records with release 0.1.0 (RELEASE_DIRECTORY), in three checkpoints. Stop the
node. Truncate RocksDB's MANIFEST to half of its size, as an incomplete copy of the directory does.
Start 0.2.0. If it refuses with "put the right files back", put the complete MANIFEST back and start
it again.
Expected: the refusal leaves every file of store/ unchanged, so the second start serves all records.
Got: the first start converts the older state that the short MANIFEST describes, and deletes all
*.sst files, including those that it has not read. Only then does it find that the WAL does not
match. The records are lost.
--control: the MANIFEST is not truncated.
"""

import os
import signal
import sys

from backup_support import run_with_old_client, select_release
from report_support import FaultCluster, report_result, wait_until

is_control = "--control" in sys.argv
LOADER_SOURCE = """
import os, sys
from tandemkv import Client, Request
with Client(sys.argv[1], default_timeout=30) as client:
    session = client.open_session()
    for first_index in range(int(sys.argv[2]), int(sys.argv[2]) + 1000, 100):
        request = Request()
        for index in range(first_index, first_index + 100):
            request.set_field(f"player:{index}", "save", os.urandom(1000))
        session.execute_request(request)
"""


def is_node_ready():
    cluster.run_command("clock", "confirm")  # Release 0.1.0 stores no time, and lacks the command.
    return cluster.is_healthy()


def start_node():
    """Returns True if the node serves, and False if it has exited."""
    cluster.start_nodes(1)
    assert wait_until(lambda: cluster.nodes[1].poll() is not None or is_node_ready(), 40)
    return cluster.nodes[1].poll() is None


with FaultCluster(node_count=1, shard_count=4) as cluster:
    select_release(is_old=True)
    assert start_node()
    for round_index in range(3):
        run_with_old_client(LOADER_SOURCE, cluster.config, round_index * 1000)
        cluster.require_command("scan", "--limit", 1)  # Runs a checkpoint.
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    store_directory = cluster.get_data_directory(1) / "store"
    manifest_path = max(store_directory.glob("MANIFEST-*"))
    manifest = manifest_path.read_bytes()
    table_paths = list(store_directory.glob("*.sst"))
    if not is_control:
        os.truncate(manifest_path, len(manifest) // 2)
    select_release(is_old=False)
    deleted_count = 0
    if not (is_serving := start_node()):
        print(cluster.read_log(1).strip().splitlines()[-1])
        deleted_count = sum(not path.exists() for path in table_paths)
        manifest_path.write_bytes(manifest)
        is_serving = start_node()
    key_count = len(cluster.require_command("scan").split()) if is_serving else 0
    report_result(
        key_count == 3000,
        (
            f"a refused start deleted {deleted_count} of {len(table_paths)} table files; "
            f"with the complete MANIFEST: is_serving={is_serving}, {key_count} of 3000 records"
        ),
    )
