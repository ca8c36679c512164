"""A Python client with on_resolved but without on_lost_writes reports no loss of an idle session.

Promise: without on_lost_writes, a loss goes to on_warning or standard error.
Steps: a Python program opens a Client with on_resolved only. Its causal write is acknowledged by a
leader whose followers are down. The leader is killed and the followers elect another. The program
stays idle for 3 s and closes its client.
Expected: the program's standard error has a line about the loss.
Got: no output at all, although the write is lost.
--control opens the client without on_resolved.
"""

import subprocess
import sys

from clients_support import (
    IS_CONTROL,
    WriteLoss,
    make_python_environment,
    read_record,
    start_small_cluster,
)
from report_support import FaultCluster, report_result

PROGRAM = """
import sys, time, tandemkv

options = (
    {}
    if sys.argv[2] == "control"
    else {"on_resolved": lambda session_id, outcome: print(outcome, file=sys.stderr)}
)
with tandemkv.Client(sys.argv[1], **options) as client:
    session = client.open_session()
    session.execute_request(tandemkv.Request().set_field("player:1", "coins", 100))
    session.flush_writes()
    print("ready", flush=True)
    input()
    session.execute_request(tandemkv.Request("causal").set_field("player:1", "position", "3,4"))
    print("written", flush=True)
    input()
    time.sleep(3)
"""

with FaultCluster(node_count=3, shard_count=1) as cluster:
    start_small_cluster(cluster)
    loss = WriteLoss(cluster)
    program = subprocess.Popen(
        [sys.executable, "-c", PROGRAM, cluster.config, "control" if IS_CONTROL else "trigger"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        env=make_python_environment(),
    )
    cluster.child_processes.append(program)
    assert program.stdout.readline() == "ready\n"
    loss.stop_followers()
    print(file=program.stdin, flush=True)
    assert program.stdout.readline() == "written\n"
    loss.replace_leader()
    assert read_record(cluster, "player:1") == {b"coins": b"100"}, "the causal write was not lost"
    _, error_output = program.communicate("\n", timeout=30)
    assert program.returncode == 0, error_output
    report_result("lost" in error_output, f"the write is lost; standard error: {error_output!r}")
