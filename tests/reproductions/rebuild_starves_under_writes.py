"""A replica of 1.5 GB is rebuilt on nodes of 512 MiB, first without load and then beside players.

They write at half of the rate that the shard sustains without a rebuild. The second rebuild must
take at most three times as long as the first.
"""
import shutil
import signal
import time

from store_support import SMALL_NODE, Accounts, evict_page_cache, get_store_bytes, run_checkpoint
from stress_support import Cluster, report_result


def measure_rebuild_seconds(cluster):
    leader = cluster.get_shard_leaders()[0]
    follower = max(set(cluster.node_ids) - {leader})
    cluster.stop_node(follower, signal.SIGKILL)
    shutil.rmtree(cluster.get_data_directory(follower))
    evict_page_cache(cluster, leader)
    time.sleep(1)
    cluster.start_node(follower)
    start_time, initial_metrics = time.monotonic(), cluster.get_metrics(leader)
    while not cluster.wait_until_healthy(10) and time.monotonic() - start_time < 85:
        metrics = cluster.get_metrics(leader)
        print(
            f"follower_mb={get_store_bytes(cluster, follower) // 10**6}",
            *(
                f"{name}={metrics[name] - initial_metrics[name]:.0f}"
                for name in ("sent_snapshot_bytes_total", "checkpoints_total")
            ),
        )
    return time.monotonic() - start_time


with Cluster(3, 1, SMALL_NODE) as cluster:
    accounts = Accounts(cluster, 50_000, sorted_keys=1, all_strong=1)
    accounts.run_load("load", concurrency=16)
    control = accounts.run_load("play", concurrency=256, seconds=40)
    write_rate = int(control["write_count"] / control["seconds"] / 2)
    run_checkpoint(cluster)
    idle_seconds = measure_rebuild_seconds(cluster)
    players = accounts.start_load("play", rate=write_rate, concurrency=256)
    loaded_seconds = measure_rebuild_seconds(cluster)
    is_complete = cluster.wait_until_healthy(0)
    summary = accounts.stop_load(players)
    print(summary)
    assert summary["write_count"] >= write_rate * summary["seconds"] / 2, "the load was too low"
report_result(
    is_complete and loaded_seconds <= 3 * idle_seconds,
    (
        f"write_rate={write_rate} idle_seconds={idle_seconds:.0f} "
        f"loaded_seconds={loaded_seconds:.0f} "
        f"is_complete={is_complete}"
    ),
)
