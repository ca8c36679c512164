"""A strong read of several shards never succeeds if one of its parts outlasts `lock_timeout`.

Steps: with lock_timeout = 10 ms, read a small record, and read the 250,000 fields of a record on
another shard four times, in one request with a timeout of 5 s. Do that five times.
Expected: each read succeeds.
Got: `conflict`, since T4 cancels every attempt that is slow enough.
--control adds a write to the request, whose retry then defers that cancellation (T10).
"""

import time

from protocol_support import IS_CONTROL, execute_request, fill_record, find_key
from report_support import Client, FaultCluster, Request, count_outcomes, report_result

SHARD_COUNT = 4
small_key, other_key, large_key = (find_key("record", shard, SHARD_COUNT) for shard in range(3))

with FaultCluster(node_count=3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=30) as client:
        fill_record(client, large_key, 250_000)
        cluster.require_command("config", "set", "settings.lock_timeout=10ms")
        time.sleep(2)
        request = Request(timeout=5).get_field(small_key, "coins").get_field(other_key, "coins")
        for _ in range(4):
            request.get_prefix(large_key, "")
        if IS_CONTROL:
            request.set_field(small_key, "coins", 1)
        outcomes = count_outcomes([execute_request(client.open_session(), request)
                                   for _ in range(5)])
    report_result(outcomes == {"ok": 5}, f"outcomes: {outcomes}")
