"""The repeat of a keyed block that a gateway of release 0.2.0 has run does not get its first reply.

Promise (docs/gateway.md): a repeat, on any gateway, gets the first reply, even if that was
CONDITIONFAILED.
Steps: on a cluster of 0.2.0, send a purchase with an idempotency key and one more command, with
enough coins and with too few. Stop the cluster, start this build, and repeat each block.
Expected: both replies are equal.
Got: DUPLICATE after a success, and ERR after CONDITIONFAILED. No block is applied twice.
--control: the first cluster and gateway are this build too.
PREVIOUS_RELEASE_DIRECTORY names a built checkout of release 0.2.0.
"""

import os
from pathlib import Path

import report_support
from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, is_listening
from report_support import FaultCluster, report_result, wait_until

COMMANDS = ["HSET {} item sword", "RPUSH {} sword", "LTRIM {} -9 -1", "LRANGE {} 0 -1",
            "LINDEX {} 0", "LLEN {}", "HKEYS {}", "TYPE {}", "UNLINK {}", "APPLY PEXPIRE {} 0"]


def run_blocks(cluster, setup_command):
    """Returns the reply to each block, through a new gateway."""
    gateway = cluster.spawn_process("gateway", "gateway", "--port", GATEWAY_PORT)
    assert wait_until(lambda: is_listening(GATEWAY_PORT), 15)
    connection = RespConnection()
    connection.run_command(setup_command)
    replies = {}
    for index, command in enumerate(COMMANDS):
        for price in (1, 5000):
            key = f"order:{index}:{price}"
            replies[command.format(key)] = connection.run_pipeline(
                "MULTI", f"APPLY ID {key} IFATLEAST wallet coins {price} INCREMENT wallet coins "
                f"-{price}", command.format(key), "EXEC")[-1]
    assert connection.run_command("HGET wallet coins") == b"%d" % (1000 - len(COMMANDS))
    gateway.kill()
    gateway.wait()
    return replies


with FaultCluster(3, 4) as cluster:
    if not IS_CONTROL:
        report_support.BINARY = Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"], "build/bin/tandemkv")
    cluster.start_cluster()
    first_replies = run_blocks(cluster, "APPLY ID deposit INCREMENT wallet coins 1000")
    cluster.stop_nodes(*cluster.founder_ids)
    report_support.BINARY = report_support.CURRENT_BINARY
    cluster.start_cluster()
    cluster.require_command("cluster", "create")
    repeats = run_blocks(cluster, "PING")
    differences = [command for command in repeats if repeats[command] != first_replies[command]]
    for command in differences:
        print(f"{command}: {first_replies[command]!r}, then {repeats[command]!r}")
    report_result(not differences, f"{len(differences)} of {len(repeats)} repeats differ")
