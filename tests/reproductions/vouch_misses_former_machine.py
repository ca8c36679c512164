"""`shard vouch` accepts a moved node without --former-machine-is-reset, and old values return.

Promise (docs/operations.md, docs/guarantees.md): a vouch takes effect only once the marker of a
former machine has expired, or the operator declares that machine reset. A minority of old disks
then loses no strong write.
Steps: three nodes. Write coins=100 and kill node 3. Move node 1 to another machine, and vouch for
its current disk. Write coins=150. Kill all nodes. Start node 1 on its former machine, which has not
rebooted, and node 3. Read. The scenario is one of:
- clone (default): the new machine has the host name, /etc/machine-id and runtime path of the former
  one, like a virtual machine that is made from a snapshot of its disk.
- upgrade: the cluster runs ROLLING_RELEASE_DIRECTORY, and only the new machine has this build.
Expected: the vouch has no effect until the former machine is reset, which the script then does.
The reads are refused, or return 150. Got: the vouch is accepted, and they return 100.
--control: the new machine has another runtime path, and all machines have this build.
"""

import os
import sys
from pathlib import Path

import report_support
from membership_support import IS_CONTROL, MembershipCluster, copy_directory
from report_support import BINARY, report_result, wait_until

IS_UPGRADE = "upgrade" in sys.argv and not IS_CONTROL
IS_CLONE = not IS_UPGRADE and not IS_CONTROL
FORMER_BINARY = (Path(os.environ["ROLLING_RELEASE_DIRECTORY"]) / "build/bin/tandemkv"
                 if IS_UPGRADE else BINARY)

with MembershipCluster(node_count=3, shard_count=1) as cluster:
    report_support.BINARY = FORMER_BINARY
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.write_coins(100)
    cluster.require_health()
    cluster.stop_nodes(3)
    cluster.terminate_nodes(1)

    report_support.BINARY = BINARY
    runtime_root = cluster.runtime_root
    former_markers = cluster.get_runtime_directory(1).rename(runtime_root / "former-machine")
    cluster.data_directories[1] = cluster.directory / "new-machine"
    copy_directory(cluster.directory / "data-1", cluster.data_directories[1])
    if not IS_CLONE:
        cluster.runtime_root = runtime_root / "new-machine"
    cluster.start_nodes(1)
    cluster.runtime_root = runtime_root
    cluster.wait_until_listening(1, 2)
    assert wait_until(lambda: cluster.get_status()["shards"][0]["vouchable_nodes"] == [1], 20)
    arguments = ["shard", "vouch", "--all", "--disk-is-current"]
    is_refused = (result := cluster.run_command(*arguments)).returncode != 0
    if is_refused:
        assert "--former-machine-is-reset" in result.stderr, result.stderr
        for marker in former_markers.iterdir():
            marker.unlink()
        cluster.require_command(*arguments, "--former-machine-is-reset")
    cluster.write_coins(150)

    cluster.stop_nodes(1, 2)
    report_support.BINARY = FORMER_BINARY
    cluster.data_directories.clear()
    if IS_CLONE:
        cluster.clear_runtime_directory(1)
    former_markers.rename(cluster.get_runtime_directory(1))
    cluster.start_nodes(1, 3)
    wait_until(lambda: "100" in cluster.read_coins(), 15)
    counts = cluster.read_coins()
    report_result(
        not {"100", None} & set(counts),
        f"is_refused={is_refused}; after coins=150 was acknowledged, strong reads return {counts}",
    )
