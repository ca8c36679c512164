"""Large writes fill the disks to the last block, and the nodes never recover.

Promise: on a full disk, deletions and expiry work, and writes resume by themselves.
Trigger: five nodes with disks of 256 MiB take requests of 16 MB, whose records expire after 8 s.
There is no fault, and no other program uses the disks. Then the load ends, and all records expire.
Cause: the margin of a full disk (4 of 32 units, src/common/disk_budget.cc) ignores the size of
entries. Every leader admits a request of any size while its backlog is below the disk's cap, and
AdmissionControl::admit_entries takes any run while its quota is positive. A checkpoint batch then
gets ENOSPC, and WriteThreads::write_batch (src/store/posix/write_threads.cc) repeats it for ever.
Batches keep their order, so the deletions that would free space, even those of whole old copies,
wait behind it. A restart replays the WAL and meets the same batch.
Control: requests of 200 KB, which also fill the disks.
"""

import collections
import itertools
import os
import subprocess
import sys
import threading
import time

from report_support import enter_network_namespace
from stress_support import Client, Cluster, Request, TandemKVError, report_result, wait_until

DISK_MEBIBYTES = int(os.environ.get("DISK_MEBIBYTES", 256))
VALUE_BYTES = 100_000 if "--control" in sys.argv else int(os.environ.get("VALUE_BYTES", 8_000_000))
WRITER_COUNT = int(os.environ.get("WRITER_COUNT", 10))
LOAD_SECONDS = int(os.environ.get("LOAD_SECONDS", 25))
RECOVERY_SECONDS = 50


def write_record(client, key, value):
    """Return "ok" or the name of the error."""
    request = Request().set_field(key, "world", value).set_field(key, "replay", value)
    try:
        client.open_session().execute_request(request.set_expiry(key, 8))
    except TandemKVError as error:
        return "disk_full" if "disk_full" in str(error) else type(error).__name__
    return "ok"


def run_writer(config, writer_index, end_time, outcomes):
    value = os.urandom(VALUE_BYTES)
    with Client(config) as client:
        for index in itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.count()):
            outcomes.append(write_record(client, f"save:{writer_index}:{index}", value))
            time.sleep(0 if outcomes[-1] == "ok" else 0.1)


enter_network_namespace()
cluster = Cluster(5, 10, {"memory_bytes": os.environ.get("MEMORY_BYTES", "4GiB")})
for node_id in cluster.node_ids:
    os.mkdir(cluster.get_data_directory(node_id))
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MEBIBYTES}m", "tmpfs",
                    cluster.get_data_directory(node_id)], check=True)
with cluster:
    outcomes, end_time = [], time.monotonic() + LOAD_SECONDS
    threads = [threading.Thread(target=run_writer, args=(cluster.config, index, end_time, outcomes))
               for index in range(WRITER_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    print("writes:", dict(collections.Counter(outcomes)))
    time.sleep(10)
    has_recovered = wait_until(
        lambda: "the disk is full" not in cluster.run_command("status").stdout,
        RECOVERY_SECONDS - 10, 1)
    print(cluster.run_command("status").stdout.partition("Hot keys")[0])
    with Client(cluster.config, default_timeout=0.5) as client:
        counts = collections.Counter(write_record(client, f"a:{index}", "1") for index in range(10))
    for node_id in cluster.node_ids:
        subprocess.run(["umount", "--lazy", cluster.get_data_directory(node_id)])
report_result(
    has_recovered,
    f"after all records have expired: has_full_disk={not has_recovered};"
    f" writes of 2 bytes: {dict(counts)}",
)
