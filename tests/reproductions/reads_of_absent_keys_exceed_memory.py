"""Reads of absent keys grow a leader's memory without limit.

Promise: resident memory stays within memory_bytes at any load; excess requests are refused.
Trigger: one client with 200 sessions reads 100 absent keys per request, as a presence check of a
friend list does. There is no fault, no write and no large request.
Cause: Executor::find_records (src/shard/request/executor.cc) creates a cache record for each key
before any admission, and no limit applies to clean records. Worker::run_storage_work
(src/worker/worker.cc) visits at most 2,048 records for eviction per loop iteration, in which the
requests create tens of thousands. The memory grows by 100 to 300 MiB/s until the load ends.
Control: the same requests on 10,000 absent keys, which fit the cache.
"""

import sys

from native_load_support import start_load, wait_for_counts
from stress_support import Cluster, report_result, wait_until

MEMORY_MEBIBYTES = 512
KEY_SPACE = 10_000 if "--control" in sys.argv else 100_000_000

with Cluster(3, 1, {"memory_bytes": f"{MEMORY_MEBIBYTES}MiB"}) as cluster:
    load = start_load(cluster, "read", 1, 200, 15, 0, 100, KEY_SPACE)
    # The limit protects the machine that runs this script.
    if wait_until(lambda: max(cluster.get_node_memory()) > 4 * MEMORY_MEBIBYTES, 14):
        load.kill()
    else:
        print("outcomes:", wait_for_counts(load))
    peak_mebibytes = cluster.get_node_memory()
report_result(
    None not in peak_mebibytes and max(peak_mebibytes) <= MEMORY_MEBIBYTES,
    f"peak resident memory of the nodes: {peak_mebibytes} MiB, with memory_bytes of"
    f" {MEMORY_MEBIBYTES} MiB",
)
