"""A script that stays within --script-timeout-ms succeeds, also on a record that others write.

Steps: with the default options, 4 connections increment a counter continuously. A script reads
the counter, computes for 1.5 s, and writes it.
Expected: the script and all increments succeed, as in Redis.
Got: the script gets TRYAGAIN. An increment passes its lease after half of --timeout-ms.
--control sets --timeout-ms to 8000.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result, wait_until

SCRIPT = """local function get_time() local t = redis.call('TIME') return t[1] + t[2] / 1e6 end
            local value, deadline = redis.call('GET', KEYS[1]), get_time() + 1.5
            while get_time() < deadline do end
            return redis.call('SET', KEYS[1], value)"""


def repeat_increments():
    """Returns the first error, if there is one."""
    connection = RespConnection()
    while not stop_event.is_set():
        if isinstance(reply := connection.run_command("INCR counter"), ErrorReply):
            return reply
    return None


with FaultCluster(node_count=1, shard_count=1) as cluster, ThreadPoolExecutor(4) as pool:
    cluster.start_cluster()
    start_gateway(cluster, *(["--timeout-ms", "8000"] if IS_CONTROL else []))
    stop_event = threading.Event()
    writers = [pool.submit(repeat_increments) for _ in range(4)]
    try:
        connection = RespConnection()
        assert wait_until(lambda: connection.run_command("EXISTS counter") == 1, 15)
        reply = connection.run_command(["EVAL", SCRIPT, 1, "counter"])
    finally:
        stop_event.set()
    errors = [error for writer in writers if (error := writer.result())]
    report_result(reply == "OK" and not errors, f"the script got {reply!r}; increments: {errors}")
