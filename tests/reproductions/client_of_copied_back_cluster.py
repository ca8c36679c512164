"""A file-level copy of a whole stopped cluster serves again, also the clients that kept running.

Steps: stop all nodes and copy their directories. Start them, and use the cluster through a native
client and a gateway. Restart each node once, so the terms rise. Stop all nodes, put the copies
back, delete the markers as docs/cli.md says, and start them. Wait for `status --check`, and then
send requests for 20 s.
Expected: the running client and gateway are served, or fail with InvalidArgument, which names the
replacement.
Got: every request fails with Unavailable or TRYAGAIN, while status is healthy and a new client is
served.

--control restarts the whole cluster without putting the copies back. --no-restarts omits the
restarts of single nodes. Requires redis-cli.
"""

import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import (
    BASE_PORT,
    Client,
    FaultCluster,
    Request,
    TandemKVError,
    count_outcomes,
    report_result,
    try_request,
    wait_until,
)
from tandemkv import InvalidArgumentError

KEYS = [f"player:{index}" for index in range(40)]
GATEWAY_PORT = BASE_PORT + 90


def run_gateway_command(*words):
    return subprocess.run(
        ["redis-cli", "-p", str(GATEWAY_PORT), *words], capture_output=True, text=True, timeout=30
    ).stdout.strip()


def send_requests(client):
    """Returns the outcomes of a strong write, a strong read and a gateway read per key."""
    with ThreadPoolExecutor(len(KEYS)) as pool:
        return (
            list(
                pool.map(
                    lambda key: try_request(client, Request().set_field(key, "level", "1")), KEYS
                )
            ),
            list(
                pool.map(lambda key: try_request(client, Request().get_field(key, "level")), KEYS)
            ),
            list(pool.map(lambda key: run_gateway_command("HGET", key, "level"), KEYS)),
        )


with FaultCluster() as cluster:
    cluster.start_cluster()
    cluster.stop_nodes(*cluster.founder_ids, signal_number=signal.SIGTERM)
    for node_id in cluster.founder_ids:
        shutil.copytree(cluster.get_data_directory(node_id), cluster.directory / f"copy-{node_id}")
    cluster.start_cluster()
    cluster.spawn_process("gateway", "gateway", "--port", GATEWAY_PORT)
    assert wait_until(lambda: run_gateway_command("PING") == "PONG", 10)
    with Client(cluster.config) as client:
        send_requests(client)
        for node_id in [] if "--no-restarts" in sys.argv else cluster.founder_ids:
            cluster.stop_nodes(node_id, signal_number=signal.SIGTERM)
            cluster.start_nodes(node_id)
            cluster.require_health()
        writes, reads, gateway_reads = send_requests(client)
        assert reads == [b"1"] * len(KEYS) and gateway_reads == ["1"] * len(KEYS), (
            reads,
            gateway_reads,
        )
        cluster.stop_nodes(*cluster.founder_ids, signal_number=signal.SIGTERM)
        for node_id in cluster.founder_ids:
            cluster.clear_runtime_directory(node_id)
            if "--control" not in sys.argv:
                shutil.rmtree(cluster.get_data_directory(node_id))
                shutil.copytree(
                    cluster.directory / f"copy-{node_id}", cluster.get_data_directory(node_id)
                )
        cluster.start_cluster()
        with Client(cluster.config) as new_client:
            assert count_outcomes(send_requests(new_client)[1]) == {
                "ok": len(KEYS)
            }, "a new client is not served"
        deadline = time.monotonic() + 20
        while True:
            writes, reads, gateway_reads = send_requests(client)
            native_errors = [
                outcome
                for outcome in writes + reads
                if isinstance(outcome, TandemKVError)
                and not isinstance(outcome, InvalidArgumentError)
            ]
            gateway_errors = [
                reply for reply in gateway_reads if reply != "1" and not reply.startswith("ERR")
            ]
            if not (native_errors or gateway_errors) or time.monotonic() > deadline:
                break
        print(
            "native writes",
            count_outcomes(writes),
            "reads",
            count_outcomes(reads),
            *native_errors[-1:],
            *gateway_errors[-1:],
        )
        report_result(
            not (native_errors or gateway_errors),
            (
                f"healthy={cluster.is_healthy()}; {len(native_errors)} of {2 * len(KEYS)} native"
                f" requests and {len(gateway_errors)} of {len(KEYS)} gateway reads still fail with"
                " transient errors"
            ),
        )
