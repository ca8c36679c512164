"""A Python client that is open at the exit of a multiprocessing worker waits for its causal writes,
or warns of them (docs/client-api.md).

Steps: the disks of all nodes stall. A forked multiprocessing.Process of Python 3.13, which the
variable PYTHON_PROGRAM names, opens a client, makes a causal write and returns without close. The
nodes are killed and restarted.
Expected: the write survives, or the worker has written a warning to standard error.
Got: the worker exits at once with status 0 and no warning, and the write is lost.
--forkserver: with Python 3.11, the worker comes from a fork server, and opens the client when it
imports the main module.
--control: the worker's start method is spawn.
"""

import os
import subprocess
import sys

from report_support import PROJECT_DIRECTORY, report_result
from review_support import IS_CONTROL, ReviewCluster

USES_FORKSERVER = "--forkserver" in sys.argv
PYTHON_PROGRAM = os.environ.get("PYTHON_PROGRAM", sys.executable)
PROGRAM = """
import multiprocessing, sys, tandemkv
def open_client():
    return tandemkv.Client(sys.argv[1], default_timeout=20)
client = open_client() if sys.argv[3] == "import" else None
def write_coins():
    global client
    client = client or open_client()
    client.open_session().execute_request(
        tandemkv.Request("causal").set_field("player", "coins", 2))
if __name__ == "__main__":
    worker = multiprocessing.get_context(sys.argv[2]).Process(target=write_coins)
    worker.start()
    worker.join()
    sys.exit(worker.exitcode)
"""

with ReviewCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    cluster.write_coins(1)
    program_path = cluster.directory / "program.py"
    program_path.write_text(PROGRAM)
    for node_id in cluster.nodes:
        cluster.set_faults(node_id, write_delay_us=-1)
    start_method = "spawn" if IS_CONTROL else "forkserver" if USES_FORKSERVER else "fork"
    result = subprocess.run(
        [PYTHON_PROGRAM, program_path, cluster.config, start_method,
         "import" if USES_FORKSERVER else "call"],
        env={**os.environ, "PYTHONPATH": str(PROJECT_DIRECTORY / "clients/python")},
        capture_output=True, text=True, timeout=60)
    assert result.returncode == 0, result.stderr
    cluster.stop_nodes(*cluster.nodes)
    for node_id in cluster.nodes:
        cluster.set_faults(node_id)
    cluster.start_cluster()
    coins = cluster.read_coins()
    assert coins in (b"1", b"2"), coins
    report_result(coins == b"2" or "causal writes" in result.stderr,
                  f"coins={coins!r}; standard error: {result.stderr!r}")
