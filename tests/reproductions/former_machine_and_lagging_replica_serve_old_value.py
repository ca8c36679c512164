"""The former machine of a node and a replica that was catching up serve old values.

Promise: a minority of old disks loses no strong write, and strong reads are linearizable.
Steps: three nodes. Write coins=100. Kill node 3, write 30 MB, and start node 3, which gets a slow
snapshot. Meanwhile move node 1 to another machine: stop it, copy its data directory, and start it
with another runtime directory. Write coins=150. Kill all nodes. Start node 1 on its former machine,
which is the only old disk, and node 3. Read.
Expected: the reads are refused, or return 150.
Got: they return 100. Node 3 has answered the leader, which verifies the new disk of node 1, but has
not logged the view that would revoke the verification of the former one.
--vouch keeps node 3 down during the move, and vouches for the current disk of node 1 instead.
--control lets node 3 catch up before the write of 150.
"""

import sys
import time

from membership_support import IS_CONTROL, MembershipCluster, copy_directory
from report_support import report_result, wait_until

USES_VOUCH = "--vouch" in sys.argv

with MembershipCluster(
    node_count=3,
    shard_count=1,
    retained_wal_bytes=0,
    history_bytes=0,
    retained_log_bytes="1MiB",
    checkpoint_interval="500ms",
    snapshot_bytes_per_second="1MiB",
) as cluster:
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.require_command("shard", "transfer", 0, 2)
    cluster.write_coins(100)
    time.sleep(2)
    cluster.stop_nodes(3)
    if not USES_VOUCH:
        cluster.write_accounts(1000)
        time.sleep(4)
        cluster.start_nodes(3)
        time.sleep(2)

    former_runtime_root = cluster.runtime_root
    cluster.terminate_nodes(1)
    cluster.data_directories[1] = cluster.directory / "new-machine"
    copy_directory(cluster.directory / "data-1", cluster.data_directories[1])
    cluster.runtime_root = former_runtime_root / "new-machine"
    cluster.start_nodes(1)
    cluster.runtime_root = former_runtime_root
    cluster.wait_until_listening(1, 2)
    if USES_VOUCH:
        time.sleep(1)
        arguments = ["shard", "vouch", "--all", "--disk-is-current"]
        if (result := cluster.run_command(*arguments)).returncode != 0:
            assert "--former-machine-is-reset" in result.stderr, result.stderr
            cluster.clear_runtime_directory(1)  # That of the former machine.
            cluster.require_command(*arguments, "--former-machine-is-reset")
    if IS_CONTROL:
        if USES_VOUCH:
            cluster.start_nodes(3)
        cluster.require_health()
    cluster.write_coins(150)
    print(cluster.run_command("status").stdout)

    cluster.stop_nodes(3 if cluster.nodes[3].poll() is None else 1, 1, 2)
    cluster.data_directories.clear()
    cluster.start_nodes(1, 3)
    wait_until(lambda: "100" in cluster.read_coins(), 50)  # Node 3 first needs its snapshot.
    counts = cluster.read_coins()
    report_result(
        not {"100", None} & set(counts),
        f"after coins=150 was acknowledged, strong reads on nodes 1 and 3 return {counts}",
    )
