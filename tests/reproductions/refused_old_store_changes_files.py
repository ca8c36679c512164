"""A start that is refused for an old store/ changes the node's files first.

Promise: docs/operations.md, A node refuses its files: "A node exits with 1 and changes nothing" if
wal/ and store/ "do not belong together".
Steps: start node 4 beside three founders, and copy its store/ while it is stopped. Run
`node replace 1 4`, so that it installs snapshots, and stop it. Copy the old files into store/
without deleting the others, as `cp -a` or `rsync` do, and start the node.
Expected: it exits with 1, and every file is as before.
Got: it exits with 1, after it has deleted the tables of the current store and written to the WAL.
--control removes the files of wal/ instead, which causes another refusal.
"""

import hashlib
import shutil

from membership_support import IS_CONTROL, MembershipCluster, copy_directory
from report_support import report_result, wait_until


def hash_files(directory):
    return {str(path.relative_to(directory)): hashlib.sha256(path.read_bytes()).digest()
            for path in directory.glob("*/*") if path.is_file()}


with MembershipCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    cluster.write_accounts(100)
    cluster.start_additional_node(4)
    assert wait_until(lambda: "now belongs to" in cluster.read_log(4), 20), "node 4 has not joined"
    cluster.terminate_nodes(4)
    data_directory, old_store = cluster.get_data_directory(4), cluster.directory / "old-store"
    copy_directory(data_directory / "store", old_store)
    cluster.start_nodes(4)
    cluster.wait_until_listening(4, start_count=2)
    cluster.require_command("node", "replace", 1, 4)
    cluster.stop_nodes(4)
    if IS_CONTROL:
        for path in (data_directory / "wal").glob("*.wal"):
            path.unlink()
    else:
        shutil.copytree(old_store, data_directory / "store", dirs_exist_ok=True)
    old_hashes = hash_files(data_directory)
    cluster.start_nodes(4)
    assert cluster.nodes[4].wait(20) == 1, cluster.read_log(4)
    print(cluster.read_log(4).splitlines()[-1])
    new_hashes = hash_files(data_directory)
    deleted_paths = sorted(set(old_hashes) - set(new_hashes))
    written_paths = sorted(path for path in new_hashes if new_hashes[path] != old_hashes.get(path))
    report_result(not deleted_paths and not written_paths,
                  f"the refused start has deleted {deleted_paths} and written {written_paths}")
