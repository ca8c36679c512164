"""A causal read of several shards reports a later failure if an earlier part is refused.

Promise (docs/client-api.md): a failure is that of the first failed operation, as on one shard.

Steps, with 2 nodes, 2 shards and replica_count = 1: let the disk of shard 0 need 0.2 s per read,
and keep reading its cold records, so that it refuses further loads. Then send causal reads with two
false conditions: operation 0 on shard 0, and operation 1 on shard 1.

Expected: `overloaded`, or `condition_failed` with failed_operation_index = 0.
Got: failed_operation_index = 1, which says that the first condition was true.
--control leaves the disk fast.
"""

import collections
import threading
import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import Client, Request, report_result, try_request
from review_support import get_key_shard

RECORD_COUNT = 6000
READER_COUNT = 100
keys = [
    [key for key in map("player:{}".format, range(RECORD_COUNT)) if get_key_shard(key, 2) == shard]
    for shard in range(2)
]


def read_cold_records(client, cold_keys, stop_event):
    while not stop_event.is_set():
        for key in cold_keys:
            if not stop_event.wait(0.01):
                try_request(client, Request("causal").get_field(key, "save"))


with MembershipCluster(2, replica_count=1, shard_count=2, cache_bytes="2MiB") as cluster:
    cluster.start_cluster()
    cluster.write_accounts(RECORD_COUNT, value_bytes=3000)
    cluster.require_command("scan", "absent")  # Starts a checkpoint.
    node_id = cluster.get_status()["shards"][0]["leader"]
    time.sleep(2)
    cluster.set_faults(node_id, read_delay_us=0 if IS_CONTROL else 200_000)
    stop_event = threading.Event()
    counts = collections.Counter()
    with Client(cluster.config, default_timeout=2) as client:
        readers = [
            threading.Thread(
                target=read_cold_records, args=(client, keys[0][index::READER_COUNT], stop_event)
            )
            for index in range(20, READER_COUNT)
        ]
        for reader in readers:
            reader.start()
        time.sleep(1)
        for key in keys[0][:20]:
            request = Request("causal").require_exists(key, "guild")
            error = try_request(client, request.require_exists(keys[1][0], "guild"))
            counts[type(error).__name__, getattr(error, "failed_operation_index", None)] += 1
            time.sleep(0.05)
        stop_event.set()
        for reader in readers:
            reader.join()
report_result(("ConditionFailedError", 1) not in counts, f"(error, index): {dict(counts)}")
