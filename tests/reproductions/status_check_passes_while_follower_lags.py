"""`status --check` passes while a restarted node is far behind, so the documented rolling restart
fails requests.

Promise: a restart of one machine at a time with SIGTERM, waiting for `status --check`, fails no
request.
Steps: three nodes. snapshot_bytes_per_second=8MiB makes a backlog of 150 MB take as long as one of
3.7 GB does by default, within the default retained_wal_bytes of 8 GiB. Stop node 1 with SIGTERM,
write 150 MB, and start it. Wait for `status --check`. Stop node 2 with SIGTERM. Send strong writes
with the default timeout for 10 s.
Expected: no write fails.
Got: `status --check` passes at once. Without node 2 no shard can commit until node 1 has caught up,
and writes fail.
--control also waits until `status --json` shows no follower lag.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from membership_support import IS_CONTROL, MembershipCluster
from report_support import Client, Request, count_outcomes, report_result, try_request, wait_until


def get_max_lag(cluster):
    return max(shard["max_follower_lag"] for shard in cluster.get_status()["shards"])


def write_until(client, key, deadline):
    outcomes = []
    while time.monotonic() < deadline:
        outcomes.append(try_request(client, Request().increment_field(key, "coins", 1)))
        time.sleep(0.05)
    return outcomes


with MembershipCluster(node_count=3, shard_count=6, snapshot_bytes_per_second="8MiB") as cluster:
    cluster.start_cluster()
    cluster.terminate_nodes(1)
    for _ in range(10):
        cluster.write_accounts(500)
    cluster.start_nodes(1)
    start_time = time.monotonic()
    assert wait_until(
        lambda: cluster.is_healthy() and not (IS_CONTROL and get_max_lag(cluster)), 120
    ), "not healthy"
    print(
        f"`status --check` passed after {time.monotonic() - start_time:.1f} s;"
        f" max_follower_lag={get_max_lag(cluster)}"
    )
    cluster.terminate_nodes(2)
    deadline = time.monotonic() + 10
    with Client(cluster.config) as client, ThreadPoolExecutor(12) as pool:
        outcomes = sum(
            pool.map(lambda index: write_until(client, f"wallet:{index}", deadline), range(12)), []
        )
    counts = count_outcomes(outcomes)
    report_result(set(counts) == {"ok"}, f"strong writes while only node 2 is stopped: {counts}")
