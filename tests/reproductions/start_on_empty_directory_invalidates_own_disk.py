"""One start on an empty data directory makes a node reject its own current disk for ever.

Promise: the runtime marker proves a current disk, service resumes when a lost majority returns.
Steps: write 40 records on five nodes. Stop nodes 1 to 3. Start them once while their volumes are
not mounted, so that their data directories are empty; they cannot join, and acknowledge nothing.
Stop them, mount the volumes again, and start them. If the shards do not serve, run `shard vouch
--all --disk-is-current`, which is a true declaration.
Expected: all 40 records are readable. A node may also refuse to start on the empty directory.
Got: the nodes log "corrupt or old disk" and store their exclusion. No shard serves, and `shard
vouch` releases none.
--control leaves out the start on the empty directories.
"""

import shutil
import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result, wait_until

NODE_IDS = (1, 2, 3)

with MembershipCluster() as cluster:
    cluster.start_cluster()
    cluster.write_coins(100)
    cluster.terminate_nodes(*NODE_IDS)
    if not IS_CONTROL:
        for node_id in NODE_IDS:
            cluster.get_data_directory(node_id).rename(cluster.directory / f"volume-{node_id}")
            cluster.get_data_directory(node_id).mkdir(mode=0o700)
        cluster.start_nodes(*NODE_IDS)
        time.sleep(4)
        cluster.terminate_nodes(*NODE_IDS)
        for node_id in NODE_IDS:
            shutil.rmtree(cluster.get_data_directory(node_id))
            (cluster.directory / f"volume-{node_id}").rename(cluster.get_data_directory(node_id))
    cluster.start_nodes(*NODE_IDS)
    if not wait_until(lambda: cluster.read_coins() == {"100": 40}, 15):
        result = cluster.run_command("shard", "vouch", "--all", "--disk-is-current",
                                     "--former-machine-is-reset")
        print(f"shard vouch exited with {result.returncode}: {result.stdout}{result.stderr}")
        wait_until(lambda: cluster.read_coins() == {"100": 40}, 10)
        print(cluster.run_command("status").stdout)
    counts = cluster.read_coins()
    report_result(counts == {"100": 40}, f"strong reads of 40 records with coins=100: {counts}")
