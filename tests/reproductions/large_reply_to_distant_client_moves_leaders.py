"""Promise (rule H4): slow links and very large requests cause no election, and one client's own
fault moves no leadership.

Trigger: the only active client, at a round trip of 60 ms without loss, reads one value of 2 MiB
with a timeout of 30 s. No node has a fault. --control reads 30 KB. --tcp keeps the 2 MiB, with
datagram_clients = false.

Cause: NodeLinks counts only a whole frame as an answer, so the client reports the leader as
unreachable while the reply arrives. The leader's ping waits behind that reply, so it takes itself
for unreachable, and hands over all of its shards. The client repeats the read at the next leader,
which does the same.
"""

import os
import time

from public_support import IS_CONTROL, EmulatedLink
from report_support import Client, Request, count_outcomes, report_result, try_request

link = EmulatedLink()
with link.make_cluster() as cluster:
    cluster.start_cluster()

    def sum_terms():
        return sum(shard["term"] for shard in cluster.get_status()["shards"])

    with Client(cluster.config) as client:
        value = os.urandom(30000 if IS_CONTROL else 2 << 20)
        client.open_session().execute_request(Request().set_field("guild:1", "map", value))
    time.sleep(2)
    initial_term_sum = sum_terms()
    link.settings.round_trip_seconds = 0.06
    with link.open_client(cluster) as client:
        start_time = time.monotonic()
        outcome = try_request(client, Request(timeout=30).get_field("guild:1", "map"))
        duration_seconds = time.monotonic() - start_time
    election_count = sum_terms() - initial_term_sum
    warning_count = sum(
        cluster.read_log(node_id).count("clients cannot reach it") for node_id in cluster.nodes
    )
    report_result(
        election_count == 0 and outcome == value,
        f"{election_count} elections in 4 shards; nodes logged {warning_count} times that "
        f"clients cannot reach them; read: {count_outcomes([outcome])} in "
        f"{duration_seconds:.1f} s",
    )
