"""`config set` returns before any node has stored the settings, so a power loss reverts them on
every node.

Promises: a returning node has the stored settings before it can lead, and the cluster refuses
causal writes to strong_only_fields. Five nodes, replica_count=3.
Steps: each sync in store/ takes 500 ms, as on a saturated disk. `config set
strong_only_fields=["coins"]` succeeds, and all machines lose power. Four return; the fifth has a
replica of the metadata shard. After 3 s, a client sends causal writes to "coins" of 40 records.
--control: 8 s pass between the command and the power loss.
Expected: no such write is accepted.
Got: every shard that serves accepts them, until the metadata shard serves again.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from power_support import IS_CONTROL, PowerCluster
from report_support import Client, Request, count_outcomes, report_result, try_request


def write_coins(cluster):
    with Client(cluster.config, default_timeout=2) as client, ThreadPoolExecutor(40) as pool:
        return count_outcomes(
            pool.map(
                lambda index: try_request(
                    client, Request("causal").increment_field(f"player:{index}", "coins", 1)
                ),
                range(40),
            )
        )


with PowerCluster(5, 10, 3) as cluster:
    cluster.start_cluster()
    metadata_leader = next(
        node_id for node_id in cluster.founder_ids if "leads shard 10 " in cluster.read_log(node_id)
    )
    cluster.set_disk_properties(store_sync_delay_us=500000)
    cluster.require_command("config", "set", 'strong_only_fields=["coins"]')
    counts = write_coins(cluster)
    assert counts == {"InvalidArgumentError": 40}, counts
    time.sleep(8 if IS_CONTROL else 0)
    cluster.lose_power()
    cluster.set_disk_properties()
    cluster.start_nodes(*(node_id for node_id in cluster.founder_ids if node_id != metadata_leader))
    time.sleep(3)
    counts = write_coins(cluster)
    cluster.start_nodes(metadata_leader)
    cluster.require_health()
    assert "coins" in cluster.require_command("config", "get", "strong_only_fields")
    report_result(
        "ok" not in counts, f"causal writes to a strong-only field after the power loss: {counts}"
    )
