"""If both catalog copies are damaged at start, the store is set aside and the node rebuilds its
replicas.

The node renames store/ itself. rename(2) fails with EBUSY if that is a mount point, or a symbolic
link to one.

Steps, with 3 nodes, of which node 3 has store/ on a file system of its own:
1. Store 100 records, and stop node 3. Invert the first bytes of catalog.0 and catalog.1, and start
it.

Expected: the cluster becomes healthy. Got: node 3 exits at every start. --control uses a plain
directory.
"""

import subprocess
import sys

from report_support import enter_network_namespace, report_result, wait_until
from storage_support import StorageCluster, invert_bytes

enter_network_namespace()

with StorageCluster(3, 2) as cluster:
    store_directory = cluster.get_data_directory(3) / "store"
    store_directory.mkdir(mode=0o700, parents=True)
    if "--control" not in sys.argv:
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "tmpfs", store_directory], check=True
        )
    cluster.start_cluster()
    cluster.write_accounts(100)
    cluster.stop_nodes(3)
    for name in "catalog.0", "catalog.1":
        invert_bytes(store_directory / name, 0, 8)
    cluster.start_nodes(3)
    wait_until(lambda: cluster.nodes[3].poll() is not None or cluster.is_healthy(), 40)
    report_result(
        cluster.is_healthy(),
        f"node 3 has exit_status={cluster.nodes[3].poll()}: {cluster.read_log(3).splitlines()[-1]}",
    )
