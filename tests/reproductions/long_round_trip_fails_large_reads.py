"""Promise: a stream has the semantics of TCP, a busy one moves to TCP, and values of up to 8 MiB
work.

Trigger: a client in another region, at a round trip of 80 ms without loss, reads a value of 2 MiB
eight times with the default timeout. A second session reads a small field of the same record.
--control has a round trip of 1 ms. --tcp keeps the 80 ms, with datagram_clients = false.

Cause: CongestionControl::max_window_bytes is 64 packets, so a stream carries at most 74 KB per
round trip. Above 70 ms that is less than the 4 MiB in 4 s at which StreamMover moves it to TCP, so
the streams that need TCP most never get it. The initial timeout of 20 ms also expires before the
first acknowledgement, which reduces the window further.
"""

import os
import time

from public_support import IS_CONTROL, EmulatedLink, SessionLoad
from report_support import Request, count_outcomes, report_result, try_request

READ_COUNT = 8


def read_small_field(session, *_):
    session.execute_request(Request("causal").get_field("guild:1", "name"))


link = EmulatedLink()
with link.make_cluster() as cluster:
    cluster.start_cluster()
    value = os.urandom(2 << 20)
    with link.open_client(cluster) as client:
        client.open_session().execute_request(
            Request().set_field("guild:1", "map", value).set_field("guild:1", "name", "x"))
    link.settings.round_trip_seconds = 0.001 if IS_CONTROL else 0.08
    with link.open_client(cluster) as client:
        read_small_field(client.open_session())
        outcomes = []
        with SessionLoad(client, 1, read_small_field, pause_seconds=0.05) as load:
            for _ in range(READ_COUNT):
                outcomes.append(try_request(client, Request().get_field("guild:1", "map")))
                time.sleep(1)
    move_count = sum(cluster.fetch_metric(node, "datagram_moves_total") for node in cluster.nodes)
    report_result(
        outcomes == [value] * READ_COUNT and not load.errors,
        f"large reads: {count_outcomes(outcomes)}; small reads: {load.success_count} succeeded, "
        f"{len(load.errors)} failed; move_count={move_count:.0f}")
