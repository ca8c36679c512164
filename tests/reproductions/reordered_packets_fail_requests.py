"""Promise: a client's stream has the semantics of TCP, and with 3% loss no request fails.

Trigger: a path with a round trip of 1 ms loses no packet, but delays each by up to 0.2 ms more, as
links that are balanced per packet do. 300 players of one client then log in (30 KB each) and move.
--control leaves the order unchanged. --tcp keeps the reordering, with datagram_clients = false.
--loss has 3% loss at a round trip of 2 ms instead.

Cause: DatagramStream::open_packet drops a packet whose number is not the highest (M3), and
accept_input drops the bytes behind a gap (M1). So each overtaken packet counts as lost, and the
window falls to two packets. Such a stream never carries the 4 MiB in 4 s that move it to TCP (M9).
"""

import sys
import time

from public_support import IS_CONTROL, EmulatedLink, SessionLoad
from report_support import Request, count_outcomes, report_result

PLAYER_COUNT = 300


def run_step(session, player_index, step_index):
    key = f"player:{player_index}"
    if step_index % 50 == 0:
        session.execute_request(Request().get_field(key, "save"))
    else:
        session.execute_request(Request("causal").set_field(key, "position", step_index))


link = EmulatedLink()
with link.make_cluster() as cluster:
    cluster.start_cluster()
    cluster.write_accounts(PLAYER_COUNT)
    if "--loss" in sys.argv:
        link.settings.round_trip_seconds, link.settings.loss_ratio = (
            0.002,
            0 if IS_CONTROL else 0.03,
        )
    else:
        link.settings.round_trip_seconds = 0.001
        link.settings.jitter_seconds = 0 if IS_CONTROL else 0.0002
    with link.open_client(cluster) as client:
        with SessionLoad(client, PLAYER_COUNT, run_step, pause_seconds=0.1) as load:
            time.sleep(12)
    move_count = sum(cluster.fetch_metric(node, "datagram_moves_total") for node in cluster.nodes)
    report_result(
        not load.errors,
        f"{len(load.errors)} requests failed {count_outcomes(load.errors)}, {load.success_count} "
        f"succeeded, the longest took {load.max_latency_seconds:.2f} s, "
        f"move_count={move_count:.0f}",
    )
