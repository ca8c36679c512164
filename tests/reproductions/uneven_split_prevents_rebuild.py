"""After a split of a shard with one large tag, a replica deletes its copy and is never rebuilt.

Promise: docs/operations.md, Disk space: a replica that needs a snapshot is rebuilt, and it deletes
its old copy first only to make that snapshot fit.
Trigger: the records of one tag take about 60% of each disk. `shard split` halves their shard, so
the other half is nearly empty. One replica of that half then needs a snapshot (`shard rebuild`).
Cause: ShardState::estimate_stored_bytes (src/shard/state/shard_state.cc) divides the bytes of a
shared generation by the widths of the hash ranges. The leader offers half of the large tag's size.
The follower refuses that and discards its cells, which frees nothing, so no offer ever fits.

Expected: the cluster is healthy again within 40 s.
--control spreads the same records over all hashes.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import (Client, Request, count_outcomes, enter_network_namespace,
                            report_result, try_request, wait_until)
from storage_support import StorageCluster

enter_network_namespace()
DISK_MEBIBYTES, RECORD_COUNT, VALUE_BYTES = 400, 8400, 30_000
KEY_PREFIX = "guild:1:" if "--control" in sys.argv else "{guild:1}:"

with StorageCluster(3, 1, checkpoint_interval="2s") as cluster:
    def write_record(index):
        request = Request().set_field(f"{KEY_PREFIX}{index}", "save", os.urandom(VALUE_BYTES))
        return try_request(client, request)

    def get_commit_indexes():
        return {shard["shard"]: shard["commit_index"] for shard in cluster.get_status()["shards"]}

    cluster.mount_data_directories(DISK_MEBIBYTES)
    cluster.start_cluster()
    client = Client(cluster.config, default_timeout=30)
    with ThreadPoolExecutor(8) as pool:
        outcomes = count_outcomes(pool.map(write_record, range(RECORD_COUNT)))
    assert outcomes == {"ok": RECORD_COUNT}, outcomes
    print(cluster.require_command("shard", "split", "--to", 2))
    cluster.require_health()
    old_indexes = get_commit_indexes()
    for _ in range(20):
        write_record(0)
    indexes = get_commit_indexes()
    small_shard = min(indexes, key=lambda shard: indexes[shard] - old_indexes[shard])
    time.sleep(4)
    status = next(item for item in cluster.get_status()["shards"] if item["shard"] == small_shard)
    follower = next(node for node in status["voters"] if node != status["leader"])
    print(f"shard {small_shard} has stored_bytes={status['stored_bytes']}")
    cluster.require_command("shard", "rebuild", small_shard, follower)
    time.sleep(2)
    is_rebuilt = wait_until(cluster.is_healthy, 40)
    print(*(line for line in cluster.read_log(follower).splitlines() if "old copy" in line))
    print(cluster.run_command("status").stdout)
    report_result(is_rebuilt, f"the replica of shard {small_shard} on node {follower} is "
                  f"{'rebuilt' if is_rebuilt else 'still damaged after 40 s'}")
