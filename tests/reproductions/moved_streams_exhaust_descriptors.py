"""Clients that move from UDP to TCP take all descriptors of the nodes, and all writes stop.

Promise (docs/cli.md): clients beyond the limit on open files get `unavailable`, while files, peers
and operators keep reserved descriptors.
Trigger: three nodes whose hard limit on open files is 256. Up to 300 ordinary clients stay
connected, and each reads 5 MiB from every node, so its streams move to TCP (M9). An earlier
client then writes 100 MB.
Expected: `status --check` passes, and the writes succeed. The last clients may be refused.
Cause: admit_client (src/net/connection_limiter.cc:130) tests the descriptor capacity only for a
connection that holds one. StreamMover::handle_request (src/net/stream_mover.cc:18) later gives an
admitted stream the socket of its carrier without any test.
--control sets datagram_clients = false, so the same clients use TCP from the start.
"""

import os
import resource
import sys

from protocol_support import find_key
from report_support import (Client, FaultCluster, Request, TandemKVError, count_outcomes,
                            report_result, try_request)

DESCRIPTOR_LIMIT, CLIENT_COUNT = 256, 300
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def count_descriptors(process):
    return len(os.listdir(f"/proc/{process.pid}/fd")) if process.poll() is None else "exited"


def read_value(client, key):
    """Reads the value five times. Returns the first TandemKVError, or None."""
    for _ in range(5):
        outcome = try_request(client, Request("causal").get_field(key, "tiles"))
        if isinstance(outcome, TandemKVError):
            return outcome
    return None


with FaultCluster(node_count=3, shard_count=3,
                  datagram_clients=False if "--control" in sys.argv else None) as cluster:
    for node_id in cluster.founder_ids:
        cluster.command_prefixes[node_id] = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
    cluster.start_cluster()
    keys = [find_key("map", shard, 3) for shard in range(3)]
    writer = Client(cluster.config, default_timeout=5, on_warning=lambda message: None)
    for key in keys:
        assert try_request(writer, Request().set_field(key, "tiles", os.urandom(1 << 20))) is None
    clients, read_errors = [], []
    while len(clients) < CLIENT_COUNT and len(read_errors) < 9:
        clients.append(Client(cluster.config, default_timeout=1, on_warning=lambda message: None))
        read_errors += filter(None, (read_value(clients[-1], key) for key in keys))
    descriptor_counts = [count_descriptors(process) for process in cluster.nodes.values()]
    status = cluster.run_command("status", "--check")
    print(f"{len(clients)} clients; failed reads {count_outcomes(read_errors)}")
    print(status.stdout[:600], status.stderr[:300])
    write_outcomes = []
    while len(write_outcomes) < 100 and not any(write_outcomes[-1:]):
        write_outcomes.append(try_request(writer, Request().set_field(
            f"save:{len(write_outcomes) % 50}", "data", os.urandom(1000000))))
    exit_statuses = [process.poll() for process in cluster.nodes.values()]
    for node_id in cluster.nodes:
        print(*[line for line in cluster.read_log(node_id).splitlines()
                if "open files" in line][-2:], sep="\n")
    figure = (f"descriptors {descriptor_counts} of {DESCRIPTOR_LIMIT}; status --check exits with "
              f"{status.returncode}; writes {count_outcomes(write_outcomes)}; exit statuses of the "
              f"nodes {exit_statuses}")
report_result(status.returncode == 0 and not any(write_outcomes) and exit_statuses == [None] * 3,
              figure)
