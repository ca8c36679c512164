"""Under gevent, calls that wait for one shard delay the calls of all other greenlets, far beyond
their timeouts.

Promise: after monkey.patch_all(), a blocking call lets other greenlets run, and a request is
answered no later than its timeout, which includes every wait in the client.
Steps: a gevent program has 1,000 greenlets, each with a session and a record on node 1, and one
greenlet that reads a record on node 2 with a timeout of 0.2 s. The cluster has replica_count = 1,
so that no election depends on timing. Node 1 is paused for 6 s.
Expected: each read of the record on node 2 returns within 1 s.
Got: these reads take about 5 s. Each waiting call holds one of the 10 threads of gevent's pool for
50 ms at a time.
--control does not pause the node. The script needs an interpreter with gevent: this one or
/usr/bin/python3.
"""

import json
import signal
import subprocess
import time

from clients_support import IS_CONTROL, find_gevent_interpreter, make_python_environment
from report_support import Client, FaultCluster, Request, TandemKVError, report_result, try_request

PROGRAM = """
from gevent import monkey

monkey.patch_all()
import gevent, json, sys, time, tandemkv

config, paused_key, healthy_key = sys.argv[1:]
end_time = time.monotonic() + 8


def move_player(session, index):
    gevent.sleep(index / 1000)
    while time.monotonic() < end_time:
        try:
            session.execute_request(
                tandemkv.Request("causal").set_field(f"{{{paused_key}}}:{index}", "position", "3,4")
            )
        except tandemkv.TandemKVError:
            pass
        gevent.sleep(1)


with tandemkv.Client(config, default_timeout=10) as client:
    players = [gevent.spawn(move_player, client.open_session(), index) for index in range(1000)]
    session, durations = client.open_session(), []
    print("started", flush=True)
    while time.monotonic() < end_time:
        start_time = time.monotonic()
        try:
            session.execute_request(
                tandemkv.Request("causal", timeout=0.2).get_field(healthy_key, "coins")
            )
        except tandemkv.TandemKVError:
            pass
        durations.append(time.monotonic() - start_time)
        gevent.sleep(0.02)
    print(json.dumps(durations), flush=True)
    gevent.joinall(players)
"""


def find_key_per_node(cluster):
    """Returns a key whose shard is on node 1, and one whose shard is on node 2."""
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    with Client(cluster.config, default_timeout=0.5) as client:
        keys = {
            isinstance(
                try_request(client, Request("causal").get_record(f"player:{index}")), TandemKVError
            ): f"player:{index}"
            for index in range(8)
        }
    cluster.nodes[1].send_signal(signal.SIGCONT)
    cluster.require_health()
    return keys[True], keys[False]


class UnreplicatedCluster(FaultCluster):
    def write_config(self):
        super().write_config()
        self.config.write_text(
            self.config.read_text().replace("replica_count = 2", "replica_count = 1")
        )


with UnreplicatedCluster(node_count=2, shard_count=2) as cluster:
    interpreter = find_gevent_interpreter()
    cluster.start_cluster()
    program = subprocess.Popen(
        [interpreter, "-c", PROGRAM, cluster.config, *find_key_per_node(cluster)],
        stdout=subprocess.PIPE,
        text=True,
        env=make_python_environment(),
    )
    cluster.child_processes.append(program)
    assert program.stdout.readline() == "started\n"
    time.sleep(1)
    if not IS_CONTROL:
        cluster.pause_nodes(1, duration_seconds=6)
    durations = json.loads(program.stdout.readline())
    report_result(
        max(durations) < 1,
        (
            f"{len(durations)} reads of the healthy shard with a timeout of 0.2 s; "
            f"the slowest took {max(durations):.3f} s"
        ),
    )
