"""After its round trip rises to 220 ms, a client refuses most requests to an idle cluster, without
end.

Promise: docs/monitoring.md: `input_queue` means that the leader is behind in reading this client's
requests. src/client/input_queue_gauge.cc says that a longer route must not cause permanent
refusals.
Trigger: the round trip rises from 1 to 220 ms, without loss. 20 sessions make 2 to 3 reads per
second each. 3 s later, one session submits 8 reads at once, a single time.
Cause: the burst makes admit_to_window open a window. InputQueueGauge::adjust_window then stops
raising base_delay_ at 100 ms, so above about 176 ms the window stays at its minimum. Each refusal
renews it.
--constant has the long round trip from the client's start.
--control leaves out the burst. --tcp sets datagram_clients = false.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from public_support import IS_CONTROL, EmulatedLink, SessionLoad
from report_support import Request, report_result

IS_CONSTANT = "--constant" in sys.argv


def read_player(session, thread_index, _step_index):
    session.execute_request(Request().get_field(f"player:{thread_index}", "coins"))


def measure_load(load, duration_seconds):
    """Returns the counts of successes and errors during duration_seconds."""
    success_count, error_count = load.success_count, len(load.errors)
    time.sleep(duration_seconds)
    return load.success_count - success_count, len(load.errors) - error_count


link = EmulatedLink()
with link.make_cluster(shard_count=1) as cluster:
    cluster.start_cluster()
    link.settings.round_trip_seconds = 0.22 if IS_CONSTANT else 0.001
    with link.open_client(cluster) as client, SessionLoad(client, 20, read_player, 0.3) as load:
        time.sleep(0 if IS_CONSTANT else 3)
        link.settings.round_trip_seconds = 0.22
        time.sleep(3)
        if not IS_CONTROL:
            session = client.open_session()
            with ThreadPoolExecutor(8) as pool:
                for _ in range(8):
                    pool.submit(read_player, session, 0, 0)
        for _ in range(4):
            print("successes and errors in 10 s:", measure_load(load, 10))
        with (
            link.open_client(cluster) as new_client,
            SessionLoad(new_client, 20, read_player, 0.3) as new_load,
        ):
            success_count, error_count = measure_load(load, 10)
        print(
            f"a new client on the same link: {new_load.success_count} successes, "
            f"{len(new_load.errors)} errors"
        )
        print("last error:", load.errors[-1:])
report_result(
    error_count == 0, f"40 to 50 s after the burst: {success_count} successes, {error_count} errors"
)
