"""Nodes that were down during `config set` elect a leader with the old settings, and accept causal
writes to coins.

Promise (docs/configuration.md): "A node that is down gets them from the first peer that it connects
to, so before it can win an election." The stated exception is replica_count = 1.

Steps, on 5 nodes with replica_count = 3:
1. Stop the two nodes without a replica of the metadata shard. `config set
strong_only_fields=["coins"]` exits with 0.
2. Stop the other three. Start the first two, which are a majority of some shards. Write coins
causally.

Expected: `config set` fails, or no causal write to coins is acknowledged. Got: those shards
acknowledge them.
--control: the other three keep running.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, Request, count_outcomes, report_result, try_request
from time_support import IS_CONTROL, ClockCluster

with ClockCluster(5, 3, 20) as cluster, ThreadPoolExecutor(100) as pool:
    cluster.start_cluster()
    metadata_ids = cluster.get_status()["metadata_shard"]["voters"]
    other_ids = [node_id for node_id in cluster.founder_ids if node_id not in metadata_ids]
    cluster.stop_nodes(*other_ids, signal_number=signal.SIGTERM)
    result = cluster.run_command("config", "set", 'strong_only_fields=["coins"]')
    if result.returncode != 0:
        report_result(True, f"config set was refused: {result.stderr}")
    if not IS_CONTROL:
        cluster.stop_nodes(*metadata_ids)
    cluster.start_nodes(*other_ids)
    time.sleep(5)
    with Client(cluster.config) as client:
        counts = count_outcomes(
            pool.map(
                lambda index: try_request(
                    client, Request("causal").increment_field(f"player:{index}", "coins", 30)
                ),
                range(100),
            )
        )
    report_result(
        "ok" not in counts,
        f"causal_writes_to_coins={counts} config_set_output={result.stdout + result.stderr!r}",
    )
