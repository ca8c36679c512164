"""A client does not survive fork(), and the child opens a new one (docs/client-api.md).

Steps: after gevent's monkey.patch_all(), a program opens a Client with on_lost_writes and forks, as
a server that loads its application before it starts workers. The child never uses that client. It
opens its own, and writes 30 times in 3 s.
Expected: the child finishes. Got: after about 1 s it hangs for ever at 100% CPU, and logs megabytes
of "a client callback raised an exception" per second.

--control opens the parent's client without a callback. Needs gevent.
"""

import os
import subprocess
import sys

from report_support import PROJECT_DIRECTORY, FaultCluster, report_result

PROGRAM = """
from gevent import monkey
monkey.patch_all()
import os, signal, sys, time
from tandemkv import Client, Request

client = Client(sys.argv[1], on_lost_writes=None if "--control" in sys.argv else print)
client.open_session().execute_request(Request().set_field("server", "state", "started"))
if (process_id := os.fork()) == 0:
    signal.alarm(40)
    with Client(sys.argv[1]) as own_client:
        session = own_client.open_session()
        for _ in range(30):
            session.execute_request(Request().increment_field("worker", "count", 1))
            time.sleep(0.1)
    os._exit(0)
print(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]))
"""

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    result = subprocess.run(
        ["/usr/bin/python3", "-B", "-c", PROGRAM, cluster.config, *sys.argv[1:]],
        env={**os.environ, "PYTHONPATH": str(PROJECT_DIRECTORY / "clients/python")},
        capture_output=True, text=True, timeout=60)
    assert result.returncode == 0, result.stderr[-1000:]
    write_count = cluster.require_command("get", "worker", "count")
    report_result(int(result.stdout) == 0,
                  f"the child ended with {int(result.stdout)} after {write_count} of 30 writes, "
                  f"and logged {len(result.stderr)} bytes")
