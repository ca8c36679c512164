#!/usr/bin/env python3
"""The documented rolling restart gives subscribers gaps, although each handover takes milliseconds.

Promise (docs/changes.md): a subscription continues through a failover without a gap if it resumes
within about 5 s, and those entries fit retained_log_bytes.
Steps: subscribe to 40 idle keys, while 500 small writes per second go to other keys. Restart each
node as docs/operations.md says: SIGTERM, start, and wait for `status --check`.
Expected: no gap.
Got: most subscriptions get a gap, from the second node on.
--control: waits 7 s more after each node.
"""

import signal
import sys
import threading
import time

from report_support import Client, FaultCluster, Request, report_result, try_request
from tandemkv import NotificationKind


def write_other_keys(client, stop_event):
    number = 0
    while not stop_event.wait(0.002):
        number += 1
        try_request(client, Request("causal").set_field(f"player:{number % 100}", "x", number))


def count_gaps(subscription):
    gap_count = 0
    try:
        while True:
            gap_count += subscription.take_notification(0).kind == NotificationKind.GAP
    except TimeoutError:
        return gap_count


with FaultCluster(node_count=3, shard_count=10) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        subscriptions = [client.subscribe_key(f"lock:{index}") for index in range(40)]
        for subscription in subscriptions:
            assert subscription.take_notification(10).kind == NotificationKind.SUBSCRIBED
        stop_event = threading.Event()
        writer = threading.Thread(target=write_other_keys, args=(client, stop_event), daemon=True)
        writer.start()
        time.sleep(7)
        for node_id in cluster.founder_ids:
            cluster.stop_nodes(node_id, signal_number=signal.SIGTERM)
            cluster.start_nodes(node_id)
            cluster.require_health()
            time.sleep(7 if "--control" in sys.argv else 0)
        time.sleep(2)
        stop_event.set()
        writer.join()
        gap_count = sum(map(count_gaps, subscriptions))
        report_result(gap_count == 0, f"{len(subscriptions)} subscriptions got {gap_count} gaps")
