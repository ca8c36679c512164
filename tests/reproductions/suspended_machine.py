"""A leader's virtual machine is suspended for 10 s, during which both of its clocks stand still.

Correct, as guarantees.md says: no request that starts after a deadline finds the record, whatever
its consistency. A time to live that is set after the resume has its full length.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, FaultCluster, Request, count_outcomes, report_result, try_request

KEYS = [f"lock:{index}" for index in range(50)]


def measure_deadline_error_ms(client, key):
    request = Request().set_field(key, "owner", "b").set_expiry(key, 30).get_expiry(key)
    deadline_ms = client.open_session().execute_request(request).results[2].get_integer()
    return abs(deadline_ms - 1000 * (time.time() + 30))


with FaultCluster(memory_bytes=None) as cluster, ThreadPoolExecutor(3 * len(KEYS)) as pool:
    cluster.start_cluster()
    with Client(cluster.config) as causal_client, Client(cluster.config) as strong_client:
        for client in (causal_client, strong_client):
            outcomes = pool.map(
                lambda key: try_request(
                    client, Request().set_field(key, "owner", "a").set_expiry(key, 3)
                ),
                KEYS,
            )
            assert count_outcomes(outcomes) == {"ok": len(KEYS)}
        time.sleep(1)
        cluster.nodes[1].send_signal(signal.SIGSTOP)
        time.sleep(9.9)
        reads = {
            consistency: [
                pool.submit(try_request, client, Request(consistency).get_field(key, "owner"))
                for key in KEYS
            ]
            for consistency, client in (("causal", causal_client), ("strong", strong_client))
        }
        time.sleep(0.1)
        cluster.set_faults(1, clock_offset_seconds=-10, monotonic_offset_seconds=-10)
        cluster.nodes[1].send_signal(signal.SIGCONT)
        found_counts = {
            consistency: sum(read.result() == b"a" for read in futures)
            for consistency, futures in reads.items()
        }
        time.sleep(15)
        assert cluster.get_leader_count(1) > 0
        max_error_ms = max(measure_deadline_error_ms(strong_client, key) for key in KEYS)
    report_result(
        not any(found_counts.values()) and max_error_ms < 1000,
        (
            f"found_after_deadline={found_counts} key_count={len(KEYS)} "
            f"max_error_ms={max_error_ms:.0f}"
        ),
    )
