"""One write to two subscribed records takes the leader far beyond memory_bytes, and deposes it.

Promise: resident memory stays within memory_bytes and overload and large requests cause no
election.
Trigger: 500 clients subscribe to two keys of one shard. One request sets a small field of the first
key and a value of 2 MiB in the second. There is no fault.
Cause: ChangePublisher::send_notice (src/shard/change_publisher.cc) tests the output capacity and
the work limit only for a stream's first notice of an entry (admitted_index). The small notice
admits all streams, and the large one is then copied to each of them in one event loop iteration.
Control: the same two operations in two requests.
"""

import os
import sys
import time

from stress_support import MEBIBYTE, Client, Cluster, Request, report_result

SUBSCRIBER_COUNT = int(os.environ.get("SUBSCRIBER_COUNT", 500))
VALUE_BYTES = int(os.environ.get("VALUE_BYTES", 2 * MEBIBYTE))
MEMORY_MEBIBYTES = int(os.environ.get("MEMORY_MEBIBYTES", 512))
SMALL_KEY, LARGE_KEY = "{world:1}:header", "{world:1}:map"

settings = {"memory_bytes": f"{MEMORY_MEBIBYTES}MiB"}
with Cluster(node_count=3, shard_count=1, settings=settings) as cluster:
    clients = [Client(cluster.config) for _ in range(SUBSCRIBER_COUNT)]
    subscriptions = [
        [client.subscribe_key(key) for key in (SMALL_KEY, LARGE_KEY)] for client in clients
    ]
    for pair in subscriptions:
        for subscription in pair:
            subscription.take_notification(20)
    initial_term_sum = cluster.get_term_sum()
    small_write = Request(timeout=20).set_field(SMALL_KEY, "version", 1)
    large_write = Request(timeout=20).set_field(LARGE_KEY, "tiles", os.urandom(VALUE_BYTES))
    with Client(cluster.config) as writer:
        session = writer.open_session()
        if "--control" in sys.argv:
            session.execute_request(small_write)
            session.execute_request(large_write)
        else:
            session.execute_request(small_write.add_operations(large_write))
    for _, subscription in subscriptions:
        subscription.take_notification(40)
    time.sleep(1)
    peak_mebibytes = cluster.get_node_memory()
    election_count = cluster.get_term_sum() - initial_term_sum
    for client in clients:
        client.close()
report_result(
    None not in peak_mebibytes and max(peak_mebibytes) <= MEMORY_MEBIBYTES,
    f"peak resident memory of the nodes: {peak_mebibytes} MiB, with memory_bytes of"
    f" {MEMORY_MEBIBYTES} MiB; elections without a fault: {election_count}",
)
