"""After a write fails, nothing that the client sent before it could read that error takes effect.

Steps: a client sends one numbered HSET every 20 ms without waiting, as ioredis and node-redis do.
The node is paused until the first write has timed out. While the gateway withholds that error, its
process stands still for 300 ms.
Expected: every command that was sent before the first error arrived gets an error and has no
effect.
Got: the gateway takes its own pause for the client's silence, and runs the commands that were sent
during it.
--control: the gateway is not paused.
"""

import collections
import select
import signal
import time

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

TIMEOUT_SECONDS = 1.0

with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    gateway = start_gateway(cluster, "--timeout-ms", int(TIMEOUT_SECONDS * 1000))
    connection = RespConnection()
    assert connection.run_command("HSET warmup field 1") == 1
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    signals = [(TIMEOUT_SECONDS + 0.08, cluster.nodes[1], signal.SIGCONT)]
    if not IS_CONTROL:
        signals += [
            (TIMEOUT_SECONDS + 0.15, gateway, signal.SIGSTOP),
            (TIMEOUT_SECONDS + 0.45, gateway, signal.SIGCONT),
        ]
    start_time, command_count = time.monotonic(), 0
    # Each command is sent while no byte of a reply has arrived.
    while not select.select([connection.socket], [], [], 0.02)[0]:
        connection.send_commands(["HSET", "quest", f"step:{command_count}", 1])
        command_count += 1
        while signals and time.monotonic() - start_time > signals[0][0]:
            _, process, signal_number = signals.pop(0)
            process.send_signal(signal_number)
    for _, process, signal_number in signals:
        process.send_signal(signal_number)
    replies = [connection.read_reply() for _ in range(command_count)]
    assert isinstance(replies[0], ErrorReply), replies[0]
    time.sleep(1)
    stored_indexes = sorted(int(name[5:]) for name in RespConnection().run_command("HKEYS quest"))
    counts = collections.Counter(
        reply.get_prefix() if isinstance(reply, ErrorReply) else "OK" for reply in replies
    )
    report_result(
        counts["OK"] == 0 and stored_indexes == list(range(len(stored_indexes))),
        f"replies {dict(counts)}; steps stored: {stored_indexes}",
    )
