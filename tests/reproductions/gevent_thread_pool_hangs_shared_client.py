"""A Client is thread-safe, and works after gevent's monkey.patch_all() (docs/client-api.md).

Steps: three greenlets and two threads of gevent's thread pool share one Client. Each has its own
session, and writes for 5 s. There is no fault.
Expected: the program ends. Got: it hangs for ever, with a thread in GeventWaiter.notify_arrival.

--control gives each thread of the pool a client of its own. Needs gevent.
"""

import os
import subprocess
import sys

from report_support import PROJECT_DIRECTORY, FaultCluster, report_result

PROGRAM = """
from gevent import monkey
monkey.patch_all()
import faulthandler, sys, time, gevent
from tandemkv import Client, Request

def write_positions(client):
    session = client.open_session()
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        session.execute_request(Request("causal").set_field("player", "position", "3,4"))

def open_client():
    return Client(sys.argv[1], default_timeout=10)

faulthandler.dump_traceback_later(30, exit=True)
client = open_client()
tasks = [gevent.spawn(write_positions, client) for _ in range(3)]
for _ in range(2):
    tasks.append(gevent.get_hub().threadpool.spawn(
        write_positions, open_client() if "--control" in sys.argv else client))
for task in tasks:
    task.get()
"""

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    result = subprocess.run(
        ["/usr/bin/python3", "-B", "-c", PROGRAM, cluster.config, *sys.argv[1:]],
        env={**os.environ, "PYTHONPATH": str(PROJECT_DIRECTORY / "clients/python")},
        capture_output=True, text=True, timeout=60)
    has_hung = "Timeout (0:00:30)" in result.stderr
    assert has_hung or result.returncode == 0, result.stderr[-1000:]
    print(result.stderr)
    report_result(not has_hung, "the program hung" if has_hung else "the program ended")
