"""No minority of wrong clocks makes a record expire before its deadline.

Steps: start 7 nodes on 7 hosts, with 5 replicas per shard. Store 200 records with a time to live of
30 days, and make 50 purchases with idempotency keys. Set the wall clocks of 3 nodes a year ahead,
which status reports and which has no effect. Restart two of the other nodes, so every shard keeps a
majority, and read the records meanwhile. Correct the clocks.
Expected: all 200 records exist, and a repeat of each purchase has no effect. Reads may fail during
the restart.
Got: all records are deleted permanently, and the repeated purchases are charged twice.

--control leaves the restart out. --three-replicas uses 5 nodes, 3 replicas per shard and 2 wrong
clocks.
"""

import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import (
    DAY_SECONDS,
    Client,
    FaultCluster,
    Request,
    count_outcomes,
    report_result,
    try_request,
)

RECORD_COUNT = 200
PURCHASE_COUNT = 50
HAS_THREE_REPLICAS = "--three-replicas" in sys.argv
NODE_COUNT, REPLICA_COUNT, WRONG_CLOCK_COUNT = (5, 3, 2) if HAS_THREE_REPLICAS else (7, 5, 3)


class SizedCluster(FaultCluster):
    def write_config(self):
        super().write_config()
        text = self.config.read_text().replace(
            "replica_count = 5", f"replica_count = {REPLICA_COUNT}"
        )
        self.config.write_text(
            re.sub(r"^id = (\d+)$", r'id = \1\nhost = "machine-\1"', text, flags=re.MULTILINE)
        )


def make_purchase(index):
    return (
        Request()
        .increment_field(f"wallet:{index}", "coins", -30)
        .set_idempotency_key(f"{{wallet:{index}}}:order")
    )


def run_requests(client, requests):
    with ThreadPoolExecutor(50) as pool:
        return list(pool.map(lambda request: try_request(client, request), requests))


def read_records(client, timeout_seconds):
    return run_requests(
        client,
        [
            Request(timeout=timeout_seconds).get_field(f"rental:{index}", "item")
            for index in range(RECORD_COUNT)
        ],
    )


with SizedCluster(node_count=NODE_COUNT, shard_count=14) as cluster:
    cluster.start_cluster()
    wrong_node_ids, restarted_node_ids = range(1, WRONG_CLOCK_COUNT + 1), (
        NODE_COUNT - 1,
        NODE_COUNT,
    )
    with Client(cluster.config, default_timeout=10) as client:
        writes = [
            Request()
            .set_field(f"rental:{index}", "item", "horse")
            .set_expiry(f"rental:{index}", 30 * DAY_SECONDS)
            for index in range(RECORD_COUNT)
        ] + [make_purchase(index) for index in range(PURCHASE_COUNT)]
        assert count_outcomes(run_requests(client, writes)) == {"ok": len(writes)}
        for node_id in wrong_node_ids:
            cluster.set_faults(node_id, clock_offset_seconds=365 * DAY_SECONDS)
        time.sleep(3)
        assert (
            read_records(client, 10) == [b"horse"] * RECORD_COUNT
        ), "records are missing before the restart"
        assert not cluster.is_healthy(), "status does not report the wrong clocks"
        if "--control" not in sys.argv:
            cluster.stop_nodes(*restarted_node_ids, signal_number=signal.SIGTERM)
        time.sleep(2)
        read_records(client, 1)
        run_requests(client, [make_purchase(index) for index in range(PURCHASE_COUNT)])
        if "--control" not in sys.argv:
            cluster.start_nodes(*restarted_node_ids)
        for node_id in wrong_node_ids:
            cluster.set_faults(node_id)
        cluster.require_health()
        values = read_records(client, 10)
        balances = run_requests(
            client,
            [Request().get_field(f"wallet:{index}", "coins") for index in range(PURCHASE_COUNT)],
        )
        assert set(count_outcomes(values + balances)) == {"ok"}, count_outcomes(values + balances)
        lost_count, duplicate_count = values.count(None), sum(
            balance != b"-30" for balance in balances
        )
        report_result(
            lost_count == 0 and duplicate_count == 0,
            (
                f"{lost_count} of {RECORD_COUNT} records lost, {duplicate_count} of"
                f" {PURCHASE_COUNT} purchases charged twice"
            ),
        )
