"""If a path passes a stream's handshake and drops its data, a client never falls back to TCP.

Promise: UDP1 (the semantics of TCP) and UDP2 (if UDP is dropped, a client connects by TCP).
Trigger: a firewall passes the first packets of each UDP flow, and drops the rest once it has
classified the flow. The filter emulates that by the packet type. TCP passes, and no node fails.
--policer limits each host's UDP input to 5 packets per second instead.
Cause: only an unanswered Open leads to TCP (src/net/datagram_connections.cc). After
NodeLinks::check_silence has closed a stream, the next connection uses UDP again.
--control has no filter. --tcp keeps it, with datagram_clients = false.
"""

import subprocess
import sys
import time

from partition_support import RoutedCluster
from membership_support import IS_CONTROL
from report_support import Client, Request, count_outcomes, report_result, try_request

DURATION_SECONDS = 40
CONDITION = "limit rate over 5/second" if "--policer" in sys.argv else "@th,64,8 0xd3"
FILTER = f"""table ip udp_filter {{
chain input {{ type filter hook input priority 0; meta l4proto udp {CONDITION} drop; }}
}}
"""

with RoutedCluster(3, 3, shard_count=3, datagram_clients="--tcp" not in sys.argv) as cluster:
    cluster.start_cluster()
    if not IS_CONTROL:
        # On input, so that no sender gets an error.
        for prefix in [[], *cluster.command_prefixes.values()]:
            subprocess.run([*prefix, "nft", "-f", "-"], input=FILTER, text=True, check=True)
    outcomes = []
    with Client(cluster.config) as client:
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            outcomes.append(try_request(
                client, Request().set_field(f"player:{len(outcomes)}", "save", bytes(1500))))
            time.sleep(0.1)
    counts = count_outcomes(outcomes)
    report_result(set(counts) == {"ok"}, f"outcomes in {DURATION_SECONDS} s: {counts}")
