"""A write waits for one attempt of a script with a lease, and runs before the next lease.

Steps: on each of two gateways, two connections per record repeat a script that increments one of
4 records of one shard. For 10 s, another connection repeats an MSET of these records, whose timeout
is 10 s.
Expected: each MSET waits for about one attempt, and never for more than 1 s (docs/gateway.md).
Got: an MSET waits until no record has a lease, which can take half of its timeout. Release 0.3.0
completes thousands, each within milliseconds.
--control: the MSET writes only one of the records.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import GATEWAY_PORT, IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

SCRIPT = "return redis.call('SET', KEYS[1], (redis.call('GET', KEYS[1]) or 0) + 1)"
KEYS = [f"{{shop}}:stock:{index}" for index in range(4)]
PORTS = [GATEWAY_PORT, GATEWAY_PORT + 1]


def measure_latencies(port, command):
    connection, latencies = RespConnection(port), []
    while (start_time := time.monotonic()) < end_time:
        if isinstance(connection.run_command(command), ErrorReply):
            connection = RespConnection(port)
        else:
            latencies.append(time.monotonic() - start_time)
    return latencies


with FaultCluster(node_count=3, shard_count=3) as cluster, ThreadPoolExecutor(16) as pool:
    cluster.start_cluster()
    for gateway_port in PORTS:
        start_gateway(cluster, "--timeout-ms", 10000, port=gateway_port)
    end_time = time.monotonic() + 10
    scripts = [
        pool.submit(measure_latencies, port, ["EVAL", SCRIPT, 1, key])
        for port in PORTS
        for key in 2 * KEYS
    ]
    written_keys = KEYS[:1] if IS_CONTROL else KEYS
    write_latencies = measure_latencies(
        PORTS[0], ["MSET", *(word for key in written_keys for word in (key, 0))]
    )
    script_count = sum(len(script.result()) for script in scripts)
    assert script_count > 100, script_count
    # One write per attempt gives a quarter of script_count.
    report_result(
        len(write_latencies) > script_count / 40,
        f"{len(write_latencies)} MSET beside {script_count} scripts;"
        f" the slowest took {max(write_latencies, default=0):.2f} s",
    )
