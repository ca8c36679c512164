"""A Python client that is open at the exit waits for its causal writes, or warns of them.

Steps: the disks of all nodes stall. A multiprocessing.Process opens a client, makes a causal write
and returns without close. The nodes are killed and restarted.
Expected: the write survives, or the worker has written a warning to standard error.
Got: the worker exits at once with status 0 and no warning, and the write is lost.
--control: the main process makes the write.
"""

import os
import subprocess
import sys

from report_support import PROJECT_DIRECTORY, report_result
from review_support import IS_CONTROL, ReviewCluster

PROGRAM = """
import multiprocessing, sys, tandemkv
def write_coins():
    global client
    client = tandemkv.Client(sys.argv[1], default_timeout=20)
    client.open_session().execute_request(
        tandemkv.Request("causal").set_field("player", "coins", 2))
if sys.argv[2] == "worker":
    worker = multiprocessing.get_context("fork").Process(target=write_coins)
    worker.start()
    worker.join()
    sys.exit(worker.exitcode)
write_coins()
"""

with ReviewCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    cluster.write_coins(1)
    for node_id in cluster.nodes:
        cluster.set_faults(node_id, write_delay_us=-1)
    result = subprocess.run(
        [sys.executable, "-c", PROGRAM, cluster.config, "main" if IS_CONTROL else "worker"],
        env={**os.environ, "PYTHONPATH": str(PROJECT_DIRECTORY / "clients/python")},
        capture_output=True,
        text=True,
        timeout=60,
    )
    assert result.returncode == 0, result.stderr
    cluster.stop_nodes(*cluster.nodes)
    for node_id in cluster.nodes:
        cluster.set_faults(node_id)
    cluster.start_cluster()
    coins = cluster.read_coins()
    assert coins in (b"1", b"2"), coins
    report_result(
        coins == b"2" or "causal writes" in result.stderr,
        f"coins={coins!r}; standard error: {result.stderr!r}",
    )
