"""If any command in MULTI fails, EXEC replies EXECABORT and applies nothing.

Steps: send MULTI, SET, one malformed transaction command, and EXEC. The malformed ones are `DISCARD
now`, `MULTI now` and `EXEC now`.
Expected, as from Redis 7.0: the SET is not applied. Got: the command gets ERR, and EXEC then
applies the block.

--control sends a malformed GET instead.
"""

import socket
import sys

from report_support import BASE_PORT, FaultCluster, report_result, wait_until

GATEWAY_PORT = BASE_PORT + 90
MALFORMED_COMMANDS = (
    ["GET"] if "--control" in sys.argv else ["DISCARD now", "MULTI now", "EXEC now"]
)

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    gateway_options = (
        ["--at-least-once"]
        if "--at-least-once" in cluster.run_command("gateway", "--help").stdout
        else []
    )
    cluster.spawn_process("gateway", "gateway", "--port", GATEWAY_PORT, *gateway_options)
    assert wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", GATEWAY_PORT)) == 0, 10)
    applied_count = 0
    for index, command in enumerate(MALFORMED_COMMANDS):
        with socket.create_connection(("127.0.0.1", GATEWAY_PORT), 10) as connection:
            connection.sendall(
                f"MULTI\r\nSET item:{index} sword\r\n{command}\r\nEXEC\r\nGET"
                f" item:{index}\r\nQUIT\r\n".encode()
            )
            replies = connection.makefile().read().splitlines()
        assert replies[:2] == ["+OK", "+QUEUED"] and replies[2].startswith("-"), replies
        print(command, replies[2:-1])
        applied_count += "sword" in replies
    report_result(
        applied_count == 0,
        f"{applied_count} of {len(MALFORMED_COMMANDS)} blocks with a failed command were applied",
    )
