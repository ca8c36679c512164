"""With replica_count = 1, a node serves an old copy although another node has seen a later WAL.

Promise: a strong read returns no overwritten value.
Steps, with 2 nodes: write coins=1, and copy the data directory of node 1. Write coins=150. Reboot
node 1 on the copy, and read. Then accept the copy with `shard vouch`, and read again.
Expected: no read returns 1 before the vouch, and all succeed after it. Got: reads return 1 at once.
--control keeps the current directory.
"""

import time

from membership_support import IS_CONTROL, MembershipCluster, copy_directory
from report_support import report_result, wait_until

with MembershipCluster(node_count=2, replica_count=1, shard_count=2,
                       trust_disks_after_reboot=True) as cluster:
    cluster.start_cluster()
    cluster.write_coins(1)
    cluster.terminate_nodes(1)
    copy_directory(cluster.get_data_directory(1), cluster.directory / "copy")
    cluster.start_nodes(1)
    cluster.require_health()
    cluster.write_coins(150)
    time.sleep(1)
    cluster.stop_nodes(1)
    cluster.clear_runtime_directory(1)
    if not IS_CONTROL:
        cluster.data_directories[1] = cluster.directory / "copy"
    cluster.start_nodes(1)
    wait_until(lambda: "1" in cluster.read_coins(), 5)
    counts = cluster.read_coins()
    print(cluster.run_command("status").stdout)
    cluster.require_command("shard", "vouch", 1, "--disk-is-current",
                            "--former-machine-is-reset")
    is_served = wait_until(lambda: set(cluster.read_coins()) <= {"1", "150"}, 20)
    report_result("1" not in counts and is_served,
                  f"strong reads before the vouch: {counts}; is_served={is_served} after it")
