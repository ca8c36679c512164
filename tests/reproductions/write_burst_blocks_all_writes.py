"""One client imports accounts for up to 90 s, with 16 requests in flight, into a node with default
settings.

The node may slow the import to the speed of its disk. Another player writes 1 byte every 20 ms, and
must never go 1 s without a successful write.
"""
import time

from store_support import Accounts
from stress_support import Client, Cluster, Request, TandemKVError, report_result

with Cluster(1, 2) as cluster, Client(cluster.config) as client:
    accounts = Accounts(cluster, 100_000, retry_seconds=150)
    importer = accounts.start_load("load", concurrency=16, seconds=90)
    success_times, failure_count = [time.monotonic()], 0
    while importer.poll() is None:
        try:
            client.open_session().execute_request(
                Request().increment_field("bystander", "coins", 1)
            )
            success_times.append(time.monotonic())
        except TandemKVError:
            failure_count += 1
        time.sleep(0.02)
    success_times.append(time.monotonic())
    summary = accounts.finish_load(importer)
    checkpoint_count = cluster.get_metrics(1)["checkpoints_total"]
assert checkpoint_count >= 2, f"the import has caused only {checkpoint_count} checkpoints"
gaps = [later - earlier for earlier, later in zip(success_times, success_times[1:])]
report_result(
    max(gaps) < 1,
    (
        f"the other player's longest time without a write is {max(gaps):.1f} s; "
        f"blocked for {sum(gap for gap in gaps if gap > 1):.0f} of {summary['seconds']:.0f} s; "
        f"{checkpoint_count:.0f} checkpoints; "
        f"failure_count={failure_count}; imported {summary['written_bytes'] // 10**6} MB"
    ),
)
