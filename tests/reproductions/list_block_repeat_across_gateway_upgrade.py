"""The repeat of a keyed block gets its first reply, on any gateway (docs/gateway.md).

CHANGELOG.md lists the exceptions for a repeat across the upgrade from 0.2.0: DEL, HDEL, GETDEL,
PERSIST, GETEX PERSIST and APPLY DELETE.
Steps: with upgraded nodes, send keyed blocks with each list command of 0.2.0, TYPE and UNLINK to a
gateway of 0.2.0. Repeat each block on a gateway of this build.
Expected: the first reply, or DUPLICATE for a command that CHANGELOG.md lists.
Got: DUPLICATE for all of them, so a purchase that also pushes to a log loses its results.
PREVIOUS_RELEASE_DIRECTORY names a built checkout of 0.2.0.
--control: the first gateway is of this build too.
"""

import os
from pathlib import Path

import report_support
from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, is_listening, start_gateway
from report_support import PROJECT_DIRECTORY, FaultCluster, report_result, wait_until

COMMANDS = ["HSET player name ada", "RPUSH log a", "LPUSH feed a", "LTRIM log -10 -1",
            "LRANGE log 0 -1", "LINDEX log 0", "LLEN log", "TYPE log", "UNLINK feed"]
FIRST_GATEWAY_PORT = GATEWAY_PORT + 1


def run_block(connection, command):
    return connection.run_pipeline(
        "MULTI", ["APPLY", "ID", command, "INCREMENT", "player", "coins", -30], command, "EXEC")[-1]


with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    if not IS_CONTROL:
        release_directory = Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"])
        report_support.BINARY = release_directory / "build/bin/tandemkv"
    cluster.spawn_process("first-gateway", "gateway", "--port", FIRST_GATEWAY_PORT)
    assert wait_until(lambda: is_listening(FIRST_GATEWAY_PORT), 15)
    first_connection, second_connection = RespConnection(FIRST_GATEWAY_PORT), RespConnection()
    documented_exceptions = "".join(
        line for line in (PROJECT_DIRECTORY / "CHANGELOG.md").read_text().splitlines()
        if "instead of its first reply" in line)
    differing_replies = {}
    for command in COMMANDS:
        first_reply = run_block(first_connection, command)
        assert isinstance(first_reply, list), (command, first_reply)
        name = command.split()[0]
        reply = run_block(second_connection, command)
        if reply != first_reply and f"`{name}`" not in documented_exceptions:
            differing_replies[name] = reply
    report_result(not differing_replies, f"repeats with another reply: {differing_replies}")
