"""A node whose disk other files have filled can still start and delete records, also on a
file-level copy of its directory.

`reserve` reads as zeros, which a sparse copy (`cp --sparse=always`, `rsync -S`) makes a hole. The
node takes the file's length for allocated space, so it never allocates it again, and truncating it
frees nothing.

Steps, with 1 node on a tmpfs of 256 MiB:
1. Store 30 MB, and stop the node. Copy its directory away and back as sparse files, and delete the
marker.
2. Start it, and let it run for 5 s. Kill it, and fill the disk with another file.
3. Start it, read a record and delete it.

Expected: both succeed. Got: the node never listens. --control leaves out the copy.
"""

import signal
import subprocess
import sys
import time

from report_support import (
    Client,
    Request,
    TandemKVError,
    enter_network_namespace,
    report_result,
    try_request,
    wait_until,
)
from storage_support import StorageCluster

enter_network_namespace()
is_control = "--control" in sys.argv

with StorageCluster(1, 4) as cluster:
    cluster.mount_data_directories(256)
    cluster.start_cluster()
    cluster.write_accounts(1000)
    cluster.require_command("shard", "compare")  # Starts a checkpoint.
    time.sleep(3)
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    data_directory = cluster.get_data_directory(1)
    if not is_control:
        subprocess.run(
            ["cp", "-a", "--sparse=always", data_directory, cluster.directory / "copy"], check=True
        )
        subprocess.run(["find", data_directory, "-mindepth", "1", "-delete"], check=True)
        subprocess.run(
            ["cp", "-a", "--sparse=always", f"{cluster.directory}/copy/.", data_directory],
            check=True,
        )
    cluster.clear_runtime_directory(1)
    cluster.start_nodes(1)
    cluster.vouch_for_disks()
    cluster.require_command("clock", "confirm")
    cluster.require_health()
    time.sleep(5)
    cluster.stop_nodes(1)
    reserve = (data_directory / "reserve").stat()
    subprocess.run(
        ["dd", "if=/dev/zero", f"of={data_directory}/other", "bs=4096"], capture_output=True
    )
    cluster.start_nodes(1)
    with Client(cluster.config) as client:

        def can_read_and_delete():
            request = Request(timeout=2).get_field("player:1", "save").delete_record("player:1")
            return not isinstance(try_request(client, request), TandemKVError)

        is_served = wait_until(can_read_and_delete, 30)
    print(*cluster.read_log(1).splitlines()[-2:], sep="\n")
    report_result(
        is_served,
        (
            f"reserve had a length of {reserve.st_size} bytes, and {reserve.st_blocks * 512} were "
            f"allocated; is_served={is_served} on the full disk"
        ),
    )
