"""One start while the volume of wal/ (or of store/) is not mounted excludes a complete disk for
ever.

Promise: strong writes survive a power loss of every machine, and the advice of `status` to "start
them on their own disks".
Steps: write 40 records on five nodes. All machines lose power, so no runtime marker remains. Nodes
1 to 3 start while wal/ is an empty mount point; no shard can serve. They reboot with the volume
mounted, so that every file is back. If the shards do not serve, run `shard vouch --all
--disk-is-current`, which is a true declaration.
Expected: all 40 records are readable. A node may also refuse to start without the volume.
Got: the first start stores a new WAL cursor and the exclusions in store/. No shard serves again.
--store leaves store/ unmounted instead. --control mounts both volumes at the first start.
"""

import shutil
import sys
import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result, wait_until

NODE_IDS = (1, 2, 3)
VOLUME_NAME = "store" if "--store" in sys.argv else "wal"

with MembershipCluster() as cluster:
    cluster.start_cluster()
    cluster.write_coins(100)
    cluster.stop_nodes(*cluster.founder_ids)
    for node_id in cluster.founder_ids:
        cluster.clear_runtime_directory(node_id)
    unmounted_ids = () if IS_CONTROL else NODE_IDS
    for node_id in unmounted_ids:
        mount_point = cluster.get_data_directory(node_id) / VOLUME_NAME
        mount_point.rename(cluster.directory / f"volume-{node_id}")
        mount_point.mkdir(mode=0o700)
    cluster.start_nodes(*cluster.founder_ids)
    time.sleep(5)
    cluster.terminate_nodes(*NODE_IDS)
    for node_id in NODE_IDS:
        shutil.rmtree(cluster.get_runtime_directory(node_id), ignore_errors=True)
    for node_id in unmounted_ids:
        mount_point = cluster.get_data_directory(node_id) / VOLUME_NAME
        shutil.rmtree(mount_point)
        (cluster.directory / f"volume-{node_id}").rename(mount_point)
    cluster.start_nodes(*NODE_IDS)
    if not wait_until(lambda: cluster.read_coins() == {"100": 40}, 15):
        result = cluster.run_command("shard", "vouch", "--all", "--disk-is-current",
                                     "--former-machine-is-reset")
        print(f"shard vouch exited with {result.returncode}: {result.stdout}{result.stderr}")
        wait_until(lambda: cluster.read_coins() == {"100": 40}, 10)
        print(cluster.run_command("status").stdout)
    counts = cluster.read_coins()
    report_result(counts == {"100": 40}, f"strong reads of 40 records with coins=100: {counts}")
