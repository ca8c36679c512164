"""No alert fires while `status` reports every shard unavailable with "leader N cannot commit yet".

Promise: docs/monitoring.md, Runbook: ShardUnavailable is the critical alert for the unavailable
shards of `status`, for which "operations.md has an action for each other reason"; "leader N cannot
commit yet" is one of them.

Steps: run Prometheus with the shipped files. Block the disk writes of all five nodes, as an outage
of shared storage does. Send strong writes for 90 s. Needs the program `prometheus`.

Expected: a critical alert fires.
Got: `status` prints UNAVAILABLE and "0 of 5 available", every write fails, /health is 200 on every
node, and no alert fires. The first would be the warning ShardDegraded, after 20 minutes.
--control kills three nodes instead.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from report_support import (
    Client,
    FaultCluster,
    Request,
    count_outcomes,
    fetch_health_status,
    report_result,
    try_request,
    wait_until,
)
from user_support import fetch_api_data, get_alert_states, start_prometheus


def has_critical_alert():
    with ThreadPoolExecutor(20) as pool:
        outcomes.extend(
            pool.map(
                lambda index: try_request(
                    client, Request().increment_field(f"player:{index}", "coins", 1)
                ),
                range(20),
            )
        )
    return any(
        alert["state"] == "firing"
        and alert["labels"]["severity"] == "critical"
        and alert["labels"]["alertname"] != "TandemKVDiskAlmostFull"  # Depends on the test machine.
        for alert in fetch_api_data("alerts")["alerts"]
    )


with FaultCluster(shard_count=5) as cluster:
    cluster.start_cluster()
    start_prometheus(cluster)
    client = Client(cluster.config)
    outcomes = []
    if "--control" in sys.argv:
        cluster.stop_nodes(1, 2, 3)
    else:
        for node_id in cluster.founder_ids:
            cluster.set_faults(node_id, write_delay_us=-1)
    passed = wait_until(has_critical_alert, 90)
    report_result(
        passed,
        (
            f"writes: {count_outcomes(outcomes)}; alerts: {get_alert_states()}; "
            f"status: {cluster.run_command('status').stdout.splitlines()[:3]}; "
            f"/health of node 5: {fetch_health_status(5)}"
        ),
    )
