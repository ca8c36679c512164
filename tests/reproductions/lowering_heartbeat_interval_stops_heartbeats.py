"""After `config set` lowers heartbeat_interval, nodes send no heartbeat until the old interval has
passed.

Promise (docs/configuration.md, Stored settings): `config set` returns once every node that answers
uses the new values.

Steps: five healthy nodes. `config set heartbeat_interval=30s failure_timeout=2m`, and 2 s later
`config set heartbeat_interval=50ms failure_timeout=450ms`, which are the defaults. For 20 s, eight
sessions send a causal and a strong write in turn, one per second. No node is stopped. With
--control, the first command raises only failure_timeout.

Expected: no election, no failed request, no lost write, and a healthy cluster.
Got: every link fails repeatedly until the old 30 s have passed. There are hundreds of elections,
and nodes are unfit to lead for up to 320 s.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import (
    Client,
    FaultCluster,
    Request,
    TandemKVError,
    count_outcomes,
    report_result,
)

RAISED_SETTINGS = ["failure_timeout=2m"] + (
    [] if "--control" in sys.argv else ["heartbeat_interval=30s"]
)


def sum_terms(status):
    return sum(shard["term"] for shard in status["shards"])


def run_session(client, index, deadline):
    session, outcomes = client.open_session(), []
    while time.monotonic() < deadline:
        for consistency in ("causal", "strong"):
            try:
                outcomes.append(
                    session.execute_request(
                        Request(consistency).increment_field(f"player:{index}", "n", 1)
                    )
                )
            except TandemKVError as error:
                outcomes.append(error)
            time.sleep(1)
    return outcomes


with FaultCluster() as cluster:
    cluster.start_cluster()
    initial_term_sum = sum_terms(cluster.get_status())
    cluster.require_command("config", "set", *RAISED_SETTINGS)
    time.sleep(2)
    cluster.require_command("config", "set", "heartbeat_interval=50ms", "failure_timeout=450ms")
    losses = []
    with Client(
        cluster.config, on_lost_writes=lambda *loss: losses.append(loss)
    ) as client, ThreadPoolExecutor(8) as pool:
        deadline = time.monotonic() + 20
        counts = count_outcomes(
            sum(pool.map(lambda index: run_session(client, index, deadline), range(8)), [])
        )
    status = cluster.get_status()
    link_failure_count = sum(
        cluster.read_log(node_id).count(" is down") for node_id in cluster.nodes
    )
election_count = sum_terms(status) - initial_term_sum
report_result(
    election_count == 0 and set(counts) == {"ok"} and not losses and status["is_healthy"],
    (
        f"{election_count} elections, {link_failure_count} link failures, {len(losses)} loss"
        f" reports, {counts}, fitness {[node['fitness'] for node in status['nodes']]}"
    ),
)
