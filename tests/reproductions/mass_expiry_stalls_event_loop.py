"""The expiry of many stored records stalls the event loop.

Promise (docs/flow-control.md): background work has a rate, and does not disturb players.
Steps: three nodes get 3,000 operations a second of the main job, while 150,000 records expire
within seconds. A checkpoint_interval of 4 s has stored them by then.
Expected: no request fails, and no link between the nodes goes down.
Got: with a million records, iterations of up to 165 ms. The cause is unknown. This script sees
only a stall that is long enough to have one of those effects.
"""

from bench_support import WORKLOAD_DIRECTORY, BenchLoad, count_link_failures
from report_support import FaultCluster, fetch_metric, report_result

WORKLOAD = f"""
include = "{WORKLOAD_DIRECTORY}/mass_expiry.toml"
records.token = {{ count = 150_000, ttl_ms = 10_000 }}
groups.players = {{ session_count = 10_000, rate = 3000 }}
groups.token_readers.rate = 500
"""

with FaultCluster(node_count=3, checkpoint_interval="4s") as cluster:
    cluster.start_cluster()
    load = BenchLoad(cluster, WORKLOAD, 25)
    initial_count = count_link_failures(cluster)
    errors = load.wait_for_report()["errors"]
    failure_count = count_link_failures(cluster) - initial_count
    expired_count = sum(fetch_metric(node_id, "expired_records_total") for node_id in cluster.nodes)
assert expired_count > 0, "no record has expired"
report_result(failure_count == 0 and not errors,
              f"link failure_count={failure_count}; errors={errors}; {expired_count=}")
