"""If the nodes have host names and the process cannot create a thread, the client library aborts
the application.

Promise: a request gets exactly one reply, at worst an error such as Unavailable.
Steps: a Python program opens a client whose configuration names the node "localhost". It then
lowers RLIMIT_AS so that no further thread stack fits, which has the effect of a container's limit
on tasks, and executes a request.
Expected: exit status 0, after a reply or a TandemKVError.
Got: SIGABRT, "terminate called after throwing an instance of 'std::system_error'".
--control keeps the limit, but uses the node's numeric address.
"""

import subprocess
import sys

from clients_support import IS_CONTROL, make_python_environment
from report_support import FaultCluster, report_result

PROGRAM = """
import os, resource, sys, tandemkv

with tandemkv.Client(sys.argv[1]) as client:
    session = client.open_session()
    mapped_bytes = int(open("/proc/self/statm").read().split()[0]) * os.sysconf("SC_PAGE_SIZE")
    resource.setrlimit(resource.RLIMIT_AS, (mapped_bytes + (1 << 20), resource.RLIM_INFINITY))
    try:
        print(
            session.execute_request(tandemkv.Request().increment_field("player:1", "coins", 1))
            .results[0]
            .value
        )
    except tandemkv.TandemKVError as error:
        print(repr(error))
"""

with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    config = cluster.directory / "client.toml"
    host = "127.0.0.1" if IS_CONTROL else "localhost"
    config.write_text(
        cluster.config.read_text().replace('\naddress = "127.0.0.1', f'\naddress = "{host}')
    )
    result = subprocess.run(
        [sys.executable, "-c", PROGRAM, config],
        capture_output=True,
        text=True,
        timeout=60,
        env=make_python_environment(),
    )
    report_result(
        result.returncode == 0,
        f"exit status {result.returncode}: {(result.stdout + result.stderr)[:300]!r}",
    )
