"""Promise: `shard split` runs under load, and waits only for healthy replicas.

Trigger: 40 sessions at a round trip of 30 ms make payments, each of which adds to one shared
counter by add_to_field. The operator splits the counter's shard below its hash. --control stops the
payments first. --round-trip-ms N sets another round trip. --slow-disk has none, but delays each
disk write and sync by 20 ms.

Cause: a split needs an instant without a lock on an upper key (SP2), and holds back new prepares
for at most 20 ms (request_rules.cc). Locks of additions overlap, and each lasts a round trip of its
client, so that instant never comes.
"""

import random
import sys
import time

from public_support import IS_CONTROL, EmulatedLink, SessionLoad
from report_support import Request, count_outcomes, report_result

ROUND_TRIP_MS = int(sys.argv[-1]) if "--round-trip-ms" in sys.argv else 30


def send_payment(session, index, step_index):
    time.sleep(random.uniform(0, 0.05))
    session.execute_request(
        Request()
        .increment_field(f"player:{index}:{step_index % 20}", "coins", -1)
        .add_to_field("treasury", "coins", 1)
    )


link = EmulatedLink()
with link.make_cluster(shard_count=8) as cluster:
    cluster.start_cluster()
    if "--slow-disk" in sys.argv:
        for node_id in cluster.nodes:
            cluster.set_faults(node_id, write_delay_us=20000)
    else:
        link.settings.round_trip_seconds = ROUND_TRIP_MS / 1000
    with (
        link.open_client(cluster, batch_interval=0) as client,
        SessionLoad(client, 40, send_payment, 0) as load,
    ):
        time.sleep(3)
        shard = max(cluster.get_status()["shards"], key=lambda shard: shard["commit_index"])
        if IS_CONTROL:
            load.__exit__()
        start_time = time.monotonic()
        result = cluster.run_command(
            "shard", "split", shard["shard"], "--at", shard["first_hash"] + 65536, "--timeout", 30
        )
        duration_seconds = time.monotonic() - start_time
    assert result.returncode <= 1 and "invalid_argument" not in result.stderr, result.stderr
    report_result(
        result.returncode == 0,
        f"exit status {result.returncode} after {duration_seconds:.1f} s: "
        f"{result.stderr.strip()[-90:]!r}; {load.success_count} payments, "
        f"errors={count_outcomes(load.errors)}",
    )
