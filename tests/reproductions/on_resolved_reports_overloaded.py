"""`on_resolved` gets the request's own reply if it ran, or `Unavailable` if it never will.

Steps: disk reads take 100 ms and disk writes 30 ms. Strong writes with a timeout of 30 ms go to
records that are not cached.
Expected: every indeterminate write resolves to its own reply or to `unavailable`.
Got: many resolve to `overloaded`, a code that the documentation of `on_resolved` does not have.
--control leaves the delay of the reads out.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, FaultCluster, Request, count_outcomes, report_result, try_request

outcomes = []
with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    cluster.write_accounts(1000, value_bytes=5000)
    cluster.require_command("shard", "compare")  # Starts a checkpoint on every node.
    cluster.stop_nodes(*cluster.founder_ids)
    cluster.start_cluster()
    for node_id in cluster.founder_ids:
        cluster.set_faults(
            node_id, write_delay_us=30000, read_delay_us=0 if "--control" in sys.argv else 100000
        )
    with Client(
        cluster.config,
        on_resolved=lambda *arguments: outcomes.append(arguments[-1]),
        on_lost_writes=print,
    ) as client:

        def write_record(index):
            time.sleep(0.05)
            return try_request(
                client, Request(timeout=0.03).increment_field(f"player:{index}", "coins", 1)
            )

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(write_record, range(300)))
        time.sleep(3)
    counts = count_outcomes(outcomes)
    assert counts, "no write was indeterminate"
    report_result(set(counts) <= {"ok", "UnavailableError"}, f"on_resolved outcomes: {counts}")
