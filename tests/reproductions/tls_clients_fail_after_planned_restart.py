"""With TLS and 5,000 clients, the planned restart of a node fails no request (docs/operations.md).

Steps: each client of three nodes sends one request of peak.toml a second. Send SIGTERM to node 2,
and start it again. It needs 8 cores and 16,000 descriptors.
Expected: no failed request. Got: the node takes its shards back while the clients' handshakes still
queue on its event loop, and requests time out for up to 30 s. --control omits TLS.
"""

import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from gateway_support import IS_CONTROL
from report_support import BASE_PORT, BINARY, PROJECT_DIRECTORY, report_result

WARMUP_SECONDS = 45  # For the first handshakes.
RESTART_SECONDS = 5


def run_load(directory):
    """Returns the benchmark's timeline."""
    command = [BINARY.with_name("tandemkv-bench"), "--config", directory / "cluster.toml",
               "--workload", PROJECT_DIRECTORY / "bench/workloads/peak.toml", "--rate=5000",
               "--sessions=10000", "--run-id=restart", "--spin-us=0", "--threads=5"]
    subprocess.run([*command, "--stages=load"], check=True)
    start_time = time.time() + 4
    with subprocess.Popen(
            [*command, "--stages=run,report", "--json", "--set=client_count=5000", "--duration=45",
             f"--set=warmup_seconds={WARMUP_SECONDS}", f"--start-time={start_time}"],
            stdout=subprocess.PIPE) as benchmark:
        time.sleep(start_time + WARMUP_SECONDS + RESTART_SECONDS - time.time())
        os.kill(int((directory / "node-2/pid").read_text()), signal.SIGTERM)
        time.sleep(1)
        subprocess.run([BINARY, "cluster", "start", "--data-directory", directory])
        return json.load(benchmark.stdout)["timeline"]


with tempfile.TemporaryDirectory() as directory_name:
    try:
        subprocess.run([BINARY, "cluster", "start", "--data-directory", directory_name, "--nodes=3",
                        f"--base-port={BASE_PORT}", "--shards=6",
                        "--set=settings.poll_duration=0us",
                        *([] if IS_CONTROL else ["--tls"])], check=True)
        timeline = run_load(Path(directory_name))
    finally:
        subprocess.run([BINARY, "cluster", "stop", "--data-directory", directory_name])
failures = [interval for interval in timeline if interval["failed_count"]]
assert all(interval["time_seconds"] >= RESTART_SECONDS - 1 for interval in failures)
report_result(not failures, f"{sum(interval['failed_count'] for interval in failures)} failed")
