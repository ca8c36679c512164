#!/usr/bin/env python3
"""Each request replaces the only field of a record with a deadline by one with the next name. It
passes over all fields that were deleted since the last checkpoint, although the names ascend.

Cause: probe_fields (src/data/empty_records.cc) ignores the fields that the request has written, so
delete_deadlines_of_empty_records scans from the first name.
--control gives the record no deadline.
"""

import statistics
import sys
import time

from report_support import Client, FaultCluster, Request, report_result

DELETED_COUNT = 200000
BATCH_SIZE = 1000
SAMPLE_COUNT = 300


def replace_field(request, index):
    request.set_field("state", f"tick:{index + 1:08}", "x")
    return request.delete_field("state", f"tick:{index:08}")


def measure_latency(session, first_index):
    """Returns the median duration of a replacement, in milliseconds."""
    durations = []
    for index in range(first_index, first_index + SAMPLE_COUNT):
        start_time = time.monotonic()
        session.execute_request(replace_field(Request("causal"), index))
        durations.append(1000 * (time.monotonic() - start_time))
    return statistics.median(durations)


with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        session = client.open_session()
        request = Request().set_field("state", f"tick:{0:08}", "x")
        session.execute_request(
            request if "--control" in sys.argv else request.set_expiry("state", 3600)
        )
        initial_latency = measure_latency(session, 0)
        for first_index in range(SAMPLE_COUNT, SAMPLE_COUNT + DELETED_COUNT, BATCH_SIZE):
            request = Request(timeout=60)
            for index in range(first_index, first_index + BATCH_SIZE):
                replace_field(request, index)
            session.execute_request(request)
        final_latency = measure_latency(session, SAMPLE_COUNT + DELETED_COUNT)
report_result(
    final_latency < 5 * initial_latency,
    f"a write took {initial_latency:.2f} ms at first, and {final_latency:.2f} ms at the end",
)
