"""A shard's cache table doubles in one step, which stalls the leader until its peers depose it.

Promise: load causes no election or lost write.
Trigger: a node of 16 GiB caches more than 12.6 million small records of one shard, well within its
cache. Here they come from reads of absent keys, since that is the fastest way. There is no fault
and no overload: one client has four requests in flight.
Cause: ProbingTable::resize_slots (src/common/probing_table.h), called by RecordTable::add_record,
allocates and fills the new table on the event loop: about 40 ns per record, so more than
failure_timeout from 12.6 million records on. erase_slot shrinks it in one step too.
Control: the same requests on a million keys.
"""

import sys

from native_load_support import start_load
from stress_support import Cluster, LatencyProbe, report_result, wait_until

KEY_SPACE = 1_000_000 if "--control" in sys.argv else 10_000_000_000
MAX_RESIDENT_MEBIBYTES = 5700  # The default cache of this node has 6,080 MiB.

with Cluster(3, 1, {"memory_bytes": "16GiB"}) as cluster:
    initial_term_sum = cluster.get_term_sum()
    with LatencyProbe(cluster) as probe:
        load = start_load(cluster, "read", 1, 4, 60, 0, 100, KEY_SPACE)
        wait_until(lambda: cluster.get_term_sum() > initial_term_sum
                   or max(cluster.get_node_memory()) > MAX_RESIDENT_MEBIBYTES, 55, 1)
        load.kill()
    election_count = cluster.get_term_sum() - initial_term_sum
    print("peak resident memory in MiB:", cluster.get_node_memory(), "probe:", probe.summary)
report_result(
    election_count == 0,
    f"elections without a fault: {election_count}; longest request of another client:"
    f" {probe.summary['max_latency_ms']} ms",
)
