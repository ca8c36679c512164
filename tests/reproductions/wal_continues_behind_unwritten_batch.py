"""Without direct I/O, recovery accepts a WAL batch that exists only in the page cache, and appends
behind it.

Promises: acknowledged strong writes survive a failed sync and a power loss. One node,
replica_count=1, on a file system that refuses or ignores O_DIRECT, of which posix_wal.cc says that
"durability is unaffected".
Steps: write 50 records. One WAL write fails with EIO in its sync, and the node exits. Restart it on
the working disk, and write 50 more records. The machine then loses power.
--control: the same with direct I/O.
Expected: all 100 acknowledged records are readable.
Got: the node never starts again, since the WAL has a gap.
"""

import errno
import os

from power_support import IS_CONTROL, PowerCluster
from report_support import Client, Request, TandemKVError, report_result, try_request

values = {}


def write_records(cluster, record_count):
    with Client(cluster.config, default_timeout=2) as client:
        for _ in range(record_count):
            key, value = f"player:{len(values)}", os.urandom(100)
            if not isinstance(
                try_request(client, Request().set_field(key, "save", value)), TandemKVError
            ):
                values[key] = value


with PowerCluster(trust_disks_after_reboot=True) as cluster:
    cluster.set_disk_properties(refuses_direct_io=not IS_CONTROL)
    cluster.start_nodes(1)
    if not cluster.wait_for_startup(1) and not IS_CONTROL:
        report_result(
            cluster.nodes[1].poll() == 1,
            f"the node refuses the file system: {cluster.read_last_log_line(1)}",
        )
    cluster.require_command("cluster", "create")
    cluster.require_health()
    write_records(cluster, 50)
    cluster.set_rule(errno.EIO, "sync", ".wal")
    write_records(cluster, 1)
    assert cluster.nodes[1].wait(10) == 1
    print(cluster.read_last_log_line(1))
    cluster.start_nodes(1)
    if cluster.wait_for_startup(1):
        cluster.require_health()
        write_records(cluster, 50)
    print("discarded by the power loss:", cluster.lose_power())
    cluster.start_nodes(1)
    if not cluster.wait_for_startup(1):
        report_result(
            False,
            (
                f"{len(values)} records were acknowledged, and the node does not start: "
                f"{cluster.read_last_log_line(1)}"
            ),
        )
    with Client(cluster.config) as client:
        lost_count = sum(
            try_request(client, Request().get_field(key, "save")) != value
            for key, value in values.items()
        )
    report_result(lost_count == 0, f"{lost_count} of {len(values)} acknowledged records are lost")
