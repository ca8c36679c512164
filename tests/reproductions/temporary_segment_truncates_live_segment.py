"""segment.tmp is opened with O_TRUNC, although after a power loss it can be a second name of a live
WAL segment.

One node, replica_count=1. It needs a file system on which the two directory entries of a rename
reach the disk independently, such as ext4 without a journal.
Steps: the power fails between the rename of segment.tmp and the fsync of wal/. The new entry is on
the disk, and the removal of the old one is not. Restart, write 600 records of 10 kB, stop the node
with SIGTERM, and start it.
--control: the rename is kept as a whole.
Expected: all acknowledged records are readable.
Got: creating the next segment erases the one with two names, and the node never starts again.
"""

import os
import signal

from power_support import IS_CONTROL, NEW_NAME_ONLY, POWER_OFF, PowerCluster, count_lost_records
from report_support import Client, Request, TandemKVError, report_result, try_request, wait_until

values = {}


def write_records(cluster, record_count):
    with Client(cluster.config, default_timeout=2) as client:
        for _ in range(record_count):
            key, value = f"player:{len(values)}", os.urandom(5000).hex()
            if isinstance(
                try_request(client, Request().set_field(key, "save", value)), TandemKVError
            ):
                return
            values[key] = value


with PowerCluster(trust_disks_after_reboot=True) as cluster:
    cluster.start_cluster()
    cluster.set_rule(POWER_OFF, "fsync", "/wal")
    write_records(cluster, 300)
    assert cluster.is_power_off(), "no segment was created"
    print(
        "discarded by the power loss:",
        cluster.lose_power(
            lambda kind, name: NEW_NAME_ONLY if kind == "rename" and not IS_CONTROL else True
        ),
    )
    cluster.start_nodes(1)
    assert cluster.wait_for_startup(1)
    assert wait_until(lambda: cluster.run_command("clock", "confirm").returncode == 0, 20)
    cluster.require_health()
    write_records(cluster, 600)
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    print(
        "inodes:",
        {path.name: path.stat().st_ino for path in sorted(cluster.disk_root.glob("*/wal/*"))},
    )
    cluster.start_nodes(1)
    if not cluster.wait_for_startup(1):
        report_result(
            False,
            (
                f"{len(values)} records were acknowledged, and the node does not start: "
                f"{cluster.read_last_log_line(1)}"
            ),
        )
    lost_count = count_lost_records(cluster, values)
    report_result(lost_count == 0, f"{lost_count} of {len(values)} acknowledged records are lost")
