"""Promise (docs/guarantees.md, blocked_datagrams): if all UDP packets are lost, a client uses TCP
and no request fails.

Trigger: a firewall starts to drop UDP while a client with default options has open streams. TCP
passes throughout, and no node fails. --mtu lowers the link's MTU to 1,100 bytes instead.
--control changes nothing. --tcp keeps the fault, with datagram_clients = false.

Cause: only an unanswered Open leads to TCP. NodeLinks::check_silence closes the stream after 2 s,
which is the whole default timeout. The next connection then waits 300 ms for its Open, connects by
TCP, and discards that socket to wait another 700 ms (DatagramConnections::retry_stream).
"""

import sys
import time

from public_support import IS_CONTROL, EmulatedLink, SessionLoad, run_shell
from report_support import Request, count_outcomes, report_result

success_times = []


def run_step(session, player_index, _):
    key = f"player:{player_index}"
    session.execute_request(
        Request().increment_field(key, "coins", 1).set_field(key, "save", bytes(1500)))
    success_times.append(time.monotonic())


link = EmulatedLink()
with link.make_cluster() as cluster:
    cluster.start_cluster()
    get_terms = lambda: [shard["term"] for shard in cluster.get_status()["shards"]]  # noqa: E731
    with link.open_client(cluster, on_warning=lambda _: None) as client:
        with SessionLoad(client, 20, run_step, pause_seconds=0.1) as load:
            time.sleep(3)
            assert not load.errors, load.errors[0]
            initial_terms = get_terms()
            if "--mtu" in sys.argv:
                for enter_namespace in link.enter_client_namespace, link.enter_node_namespace:
                    enter_namespace()
                    run_shell("ip link set tun0 mtu 1100")
            elif not IS_CONTROL:
                link.settings.udp_loss_ratio = 1
            time.sleep(12)
    success_times.sort()
    gap_seconds = max(end - start for start, end in zip(success_times, success_times[1:]))
    election_count = sum(get_terms()) - sum(initial_terms)
    report_result(
        not load.errors,
        f"{len(load.errors)} requests failed {count_outcomes(load.errors)}; none succeeded for "
        f"{gap_seconds:.1f} s; election_count={election_count}")
