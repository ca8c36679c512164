"""A burst of PSUBSCRIBE stalls a gateway, exceeds its memory, and delivers no message.

Promise: GAT24 (a committed PUBLISH reaches the subscribers) and GAT15 (--memory-bytes).
Trigger: 8,000 connections send PSUBSCRIBE at once, as after the restart of a gateway. No fault.
Cause: ChannelHub::find_start_indexes (src/gateway/channel_hub.cc) creates 128 uncounted probe
subscriptions for each command. Those that miss half of --timeout-ms leave a confirmed subscriber
unsynchronized, and handle_notification closes it at the feed's next message.
--control sends the same commands in groups of 50. --small uses 2,000 connections.
"""

import resource
import sys
import threading
import time
from pathlib import Path

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from membership_support import MembershipCluster
from report_support import report_result

CONNECTION_COUNT = 2000 if "--small" in sys.argv else 8000
GROUP_SIZE = 50 if IS_CONTROL else CONNECTION_COUNT
LIMIT_MIB = 512
read_latencies = []
stop_event = threading.Event()


def get_peak_memory_mib(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def measure_reads(connection):
    while not stop_event.wait(0.05):
        start_time = time.monotonic()
        connection.run_command("HGET player:1 coins")
        read_latencies.append(time.monotonic() - start_time)


def receives_message(connection):
    try:
        return connection.read_reply()[-1] == b"hello"
    except ConnectionError:
        return False


descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
with MembershipCluster(3, shard_count=6) as cluster:
    cluster.start_cluster()
    gateway = start_gateway(cluster, "--memory-bytes", f"{LIMIT_MIB}MiB")
    subscribers = [RespConnection(timeout_seconds=60) for _ in range(CONNECTION_COUNT)]
    assert all(subscriber.run_command("PING") == "PONG" for subscriber in subscribers)
    reader = threading.Thread(target=measure_reads, args=(RespConnection(timeout_seconds=60),),
                              daemon=True)
    reader.start()
    for first_index in range(0, CONNECTION_COUNT, GROUP_SIZE):
        group = subscribers[first_index:first_index + GROUP_SIZE]
        for subscriber in group:
            subscriber.send_commands("PSUBSCRIBE news:*")
        assert all(subscriber.read_reply()[0] == b"psubscribe" for subscriber in group)
    time.sleep(5)
    stop_event.set()
    reader.join()
    receiver_count = RespConnection().run_command("PUBLISH news:1 hello")
    delivered_count = sum(map(receives_message, subscribers))
    peak_mib = get_peak_memory_mib(gateway)
    report_result(delivered_count == CONNECTION_COUNT and peak_mib <= LIMIT_MIB,
                  f"{receiver_count=} {delivered_count=} {peak_mib=} "
                  f"max_read_seconds={max(read_latencies):.2f}")
