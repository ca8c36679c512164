"""After a suspension of the only node, its next restart expires newer records and keys early.

Promise: no key expires early. The wall clock is right throughout.
Trigger: the machine is suspended for 20 s, as in suspended_lone_node_serves_expired_record.py.
Afterwards a client takes a lock and makes a keyed payment, both with 18 s to live. 2 s later the
node is restarted by SIGTERM, and the client repeats the payment.
Cause: the running node omits the suspension from the cluster time, and assigns deadlines by that
time. SingleNodeClock::store_time (src/server/single_node_clock.cc) adds it for the next start.
--control only pauses the process.
"""

import signal
import time

from known_support import IS_CONTROL, SmallCluster, read_field, require_reply
from report_support import Client, Request, report_result

SUSPENSION_SECONDS = 20
TIME_TO_LIVE_SECONDS = 18


def make_payment():
    return (
        Request()
        .increment_field("player:1", "coins", 100)
        .set_idempotency_key("receipt:1", TIME_TO_LIVE_SECONDS)
    )


with SmallCluster(1, shard_count=1) as cluster:
    cluster.start_cluster()
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    time.sleep(SUSPENSION_SECONDS)
    cluster.set_faults(1, monotonic_offset_seconds=0 if IS_CONTROL else -SUSPENSION_SECONDS)
    cluster.nodes[1].send_signal(signal.SIGCONT)
    time.sleep(2)
    start_time = time.monotonic()
    with Client(cluster.config) as client:
        require_reply(
            client,
            Request().set_field("lock:1", "owner", "a").set_expiry("lock:1", TIME_TO_LIVE_SECONDS),
        )
        require_reply(client, make_payment())
    time.sleep(2)
    cluster.terminate_nodes(1)
    cluster.start_nodes(1)
    cluster.wait_until_listening(1, 2)
    with Client(cluster.config) as client:
        owner = read_field(client, "lock:1", "owner")
        require_reply(client, make_payment())
        coins = read_field(client, "player:1", "coins")
    elapsed_seconds = time.monotonic() - start_time
    assert elapsed_seconds < TIME_TO_LIVE_SECONDS, f"elapsed_seconds={elapsed_seconds}"
    report_result(
        owner == b"a" and coins == b"100",
        f"after {elapsed_seconds:.1f} of {TIME_TO_LIVE_SECONDS} s: "
        f"owner={owner!r}, coins={coins!r}",
    )
