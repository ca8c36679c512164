"""Lock conflicts are retried until the timeout, and no request fails in a healthy cluster without
overload.

Steps: no fault. Every disk read takes 4 ms. The nodes have restarted, so records are not cached. 16
sessions each pay from a new player's record to one of two shops, one transaction at a time, with a
timeout of 20 s.
Expected: no failed request.
Got: `overloaded` (load_queue: "the leader's disk would not read the record within the timeout")
within some 100 ms.
--control gives each session its own shop, so that no transaction meets a lock.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, FaultCluster, Request, TandemKVError, report_result, try_request

is_control = "--control" in sys.argv


def run_purchases(client, index):
    outcomes, deadline = [], time.monotonic() + 20
    while time.monotonic() < deadline and len(outcomes) < 250:
        start_time = time.monotonic()
        request = Request().increment_field(f"player:{index * 250 + len(outcomes)}", "coins", -1)
        outcome = try_request(
            client,
            request.increment_field(f"shop:{index if is_control else index % 2}", "coins", 1),
        )
        outcomes.append((round(time.monotonic() - start_time, 3), outcome))
        time.sleep(0.005)
    return outcomes


with FaultCluster(node_count=3, shard_count=16) as cluster:
    cluster.start_cluster()
    cluster.write_accounts(4000, value_bytes=3000)
    cluster.require_command("shard", "compare")  # Starts a checkpoint on every node.
    cluster.stop_nodes(*cluster.founder_ids)
    cluster.start_cluster()
    for node_id in cluster.founder_ids:
        cluster.set_faults(node_id, read_delay_us=4000)
    with Client(cluster.config, default_timeout=20) as client, ThreadPoolExecutor(16) as pool:
        outcomes = sum(pool.map(lambda index: run_purchases(client, index), range(16)), [])
    failures = [
        (seconds, outcome)
        for seconds, outcome in outcomes
        if isinstance(outcome, TandemKVError) and seconds < 10
    ]
    report_result(
        not failures,
        (
            f"{len(failures)} of {len(outcomes)} transactions failed early; (seconds, error):"
            f" {failures[:3]}"
        ),
    )
