"""Python's Client.close() returns before on_lost_writes has run, and the exit of the program
discards the reports.

Promise: the client is told of lost writes. on_lost_writes is called once for each session, also an
idle one, and closing a client warns of lost writes.
Steps: a program has 500 sessions, and an on_lost_writes that prints one line. Each session makes a
causal write, and a failover loses all of them. The program flushes its first session, gets
RolledBackError, closes the client and exits normally.
Expected: 500 calls of on_lost_writes, or else a warning about the loss on standard error.
Got: only some of the calls, and no warning.
--control sleeps for 1 s before it closes the client.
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

SESSION_COUNT = 500
PROGRAM = """
import asyncio, sys, time, tandemkv
from concurrent.futures import ThreadPoolExecutor


def report_loss(session_id, request_numbers):
    print("lost", session_id, request_numbers, flush=True)


def move_player(session):
    session.execute_request(
        tandemkv.Request("causal").set_field("zone", f"position:{session.id}", "3,4")
    )


with tandemkv.Client(sys.argv[1], default_timeout=30, on_lost_writes=report_loss) as client:
    sessions = [client.open_session() for _ in range(int(sys.argv[2]))]
    sessions[0].execute_request(tandemkv.Request().get_record("zone"))
    print("ready", flush=True)
    input()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(move_player, sessions))
    print("written", flush=True)
    try:
        sessions[0].flush_writes()
    except tandemkv.RolledBackError:
        time.sleep(float(sys.argv[3]))
"""

with FaultCluster(node_count=3, shard_count=1) as cluster:
    start_small_cluster(cluster)
    loss = WriteLoss(cluster)
    program = subprocess.Popen(
        [sys.executable, "-c", PROGRAM, cluster.config, str(SESSION_COUNT), str(int(IS_CONTROL))],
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
    assert program.stdout.readline() == "written\n", program.stderr.read()
    loss.replace_leader()
    output, error_output = program.communicate(timeout=60)
    assert read_record(cluster, "zone") == {}, "the causal writes were not lost"
    report_count = output.count("lost ")
    report_result(
        program.returncode == 0 and (report_count == SESSION_COUNT or "lost" in error_output),
        (
            f"{report_count} of {SESSION_COUNT} losses were reported; exit status"
            f" {program.returncode}; standard error: {error_output[:300]!r}"
        ),
    )
