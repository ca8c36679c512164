"""With thousands of subscribers of a hot key, the leader drops the packets of all other clients.

Promise: a hot item with 20,000 bidders does not collapse throughput and overload slows or refuses
the heaviest connections first.
Trigger: 5,000 clients, the brief's game servers, subscribe to the auction on which 20,000 sessions
bid. Settings are the defaults, so clients use UDP. There is no fault. Another client sends up to
500 requests a second to other keys.
Cause: notices have no share of the event loop. ChangePublisher (src/shard/change_publisher.cc)
sends packets to every stream in each iteration, and each is acknowledged, but
DatagramPort::handle_events (src/net/datagram_port.cc) reads only 256 packets per iteration. The
socket's buffer overflows with acknowledgements, and the kernel drops most requests
(datagram_dropped_packets_total).
Control: the same bids without the subscribers. With USES_TCP=1 (datagram_clients = false) the
trigger passes too.
"""

import os
import sys

from native_load_support import start_load, wait_for_counts
from stress_support import Cluster, LatencyProbe, report_result

settings = {"datagram_clients": False} if os.environ.get("USES_TCP") else {}
with Cluster(3, 1, settings) as cluster:
    for _ in range(0 if "--control" in sys.argv else 2):
        start_load(cluster, "subscribe", 2500, 0, 60)
    with LatencyProbe(cluster) as probe:
        bid_counts = wait_for_counts(start_load(cluster, "bid", 10, 20_000, 20, 2000))
    metrics = cluster.get_metrics(cluster.get_shard_leaders()[0])
    print("bids:", bid_counts, "dropped packets:", metrics.get("datagram_dropped_packets_total"))
failed_percent = 100 - 100 * bid_counts.get("ok", 0) // sum(bid_counts.values())
report_result(not probe.summary["errors"] and failed_percent <= 5,
              f"failed bids: {failed_percent}%; the other client: {probe.summary}")
