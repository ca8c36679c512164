"""A start deletes table files on the evidence of a catalog edit that is not on the disk.

Promises: acknowledged strong writes survive a failed sync and a power loss. One node,
replica_count=1.
Steps: write records until the store merges the tables of the shard. The fdatasync of the merge's
catalog edit fails with EIO, and the node exits. It is restarted as by systemd, the fdatasync of its
new catalog fails too, and it exits again. The machine then reboots, and returns with a working
disk. --read-error: no sync fails, and there is no reboot. The node is killed between the two
catalog copies. The next start cannot read catalog.0 (EIO, once), and is killed before it has
replaced that file.
--control: the same first fault and last start, without the restart between them.
Expected: every acknowledged record is readable.
Got: the records are unavailable for ever, since the restart has deleted the tables that the durable
catalog lists.
"""

import errno
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from power_support import IS_CONTROL, KILL, PowerCluster
from report_support import (
    Client,
    Request,
    TandemKVError,
    count_outcomes,
    report_result,
    try_request,
)

HAS_READ_ERROR = "--read-error" in sys.argv
values = {}


def write_records(client):
    """Also waits for their checkpoint, which adds one table."""
    for _ in range(20):
        key, value = f"player:{len(values)}", os.urandom(500)
        if isinstance(try_request(client, Request().set_field(key, "save", value)), TandemKVError):
            return
        values[key] = value
    time.sleep(0.5)


def list_tables(cluster):
    """Omits the tables of metadata."""
    return sorted(
        path.name
        for path in (cluster.get_data_directory(1) / "store").glob("*.table")
        if not path.with_suffix(".copy").exists()
    )


with PowerCluster(checkpoint_interval="200ms", trust_disks_after_reboot=True) as cluster:
    cluster.start_cluster()
    node = cluster.nodes[1]
    if HAS_READ_ERROR:
        cluster.set_rule(KILL, "merge:pwrite", "catalog.1")
    else:
        cluster.set_rule(errno.EIO, "merge:fdatasync", "catalog")
    with Client(cluster.config, default_timeout=2) as client:
        while node.poll() is None and len(values) < 1000:
            write_records(client)
    assert node.poll() is not None, "no merge has run"
    print("exit status", node.returncode, cluster.read_last_log_line(1))
    tables = list_tables(cluster)
    if not IS_CONTROL:
        if HAS_READ_ERROR:
            cluster.set_rule(errno.EIO, "read", "catalog.0")
            cluster.set_rule(KILL, "rename", "catalog.0", index=1)
        else:
            cluster.set_rule(errno.EIO, "fdatasync", "catalog.tmp")
        cluster.start_nodes(1)
        cluster.wait_for_startup(1)
        print("restart:", cluster.nodes[1].poll(), cluster.read_last_log_line(1))
        print(
            "deleted by the restart:",
            len(set(tables) - set(list_tables(cluster))),
            "of",
            len(tables),
            "tables",
        )
    if HAS_READ_ERROR:
        cluster.kill_between_calls()
        cluster.clear_rules()
    else:
        print(
            "discarded by the power loss:", cluster.lose_power(lambda kind, name: kind == "unlink")
        )
    cluster.start_nodes(1)
    if not cluster.wait_for_startup(1):
        report_result(False, f"the node does not start: {cluster.read_last_log_line(1)}")
    time.sleep(2)
    with Client(cluster.config, default_timeout=3) as client, ThreadPoolExecutor(50) as pool:
        results = list(
            pool.map(lambda key: try_request(client, Request().get_field(key, "save")), values)
        )
    lost_count = sum(result != value for result, value in zip(results, values.values()))
    if lost_count:
        print(
            next(line for line in reversed(cluster.read_log(1).splitlines()) if "[error]" in line)
        )
    report_result(
        lost_count == 0,
        f"{lost_count} of {len(values)} acknowledged records are lost: {count_outcomes(results)}",
    )
