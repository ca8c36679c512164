#!/usr/bin/env python3
"""A malformed stored outcome is an error of its request, and crashes no client or gateway.

Steps, with 1 node and 1 gateway:
1. Run `APPLY ID order INCREMENT player coins 5`, and export the record of its idempotency key.
2. In the field "outcome", replace the operation indexes by 2^31 - 1. Import the changed line.
3. Repeat the command, and send PING on another connection.

Expected: `import` refuses the line, or the repeat gets an error. The gateway answers PING.
Got: the gateway ends with SIGSEGV, since the client library uses the index without a check.
--control imports the unchanged line.
"""

import base64
import json
import socket
import sys

from report_support import BASE_PORT, FaultCluster, report_result, wait_until

GATEWAY_PORT = BASE_PORT + 50
COMMAND = "APPLY ID order INCREMENT player coins 5"
LARGE_INDEX_VARINT = b"\xff\xff\xff\xff\x07"


def run_gateway_command(command):
    """Returns the reply, or b"" if the connection fails."""
    try:
        with socket.create_connection(("127.0.0.1", GATEWAY_PORT), timeout=20) as connection:
            connection.sendall(command.encode() + b"\r\n")
            return connection.recv(4096)
    except OSError:
        return b""


def replace_operation_indexes(outcome):
    """outcome has a varint fingerprint, the count of the indexes, and one byte for each index."""
    start = next(index for index, byte in enumerate(outcome) if byte < 0x80) + 2
    index_count = outcome[start - 1]
    return outcome[:start] + LARGE_INDEX_VARINT * index_count + outcome[start + index_count:]


with FaultCluster(1, 1) as cluster:
    cluster.start_cluster()
    gateway = cluster.spawn_process("gateway", "gateway", "--port", GATEWAY_PORT)
    assert wait_until(lambda: run_gateway_command("PING"), 20), cluster.read_log("gateway")
    assert run_gateway_command(COMMAND) == b"*1\r\n:5\r\n"
    record = json.loads(cluster.require_command("export", "--prefix", "idempotency:v2:"))
    if "--control" not in sys.argv:
        outcome = base64.b64decode(record["fields"]["outcome"]["base64"])
        record["fields"]["outcome"] = {
            "base64": base64.b64encode(replace_operation_indexes(outcome)).decode()}
    path = cluster.directory / "records.jsonl"
    path.write_text(json.dumps(record))
    import_status = cluster.run_command("import", path).returncode
    replies = [run_gateway_command(COMMAND), run_gateway_command("PING")]
    wait_until(lambda: all(replies) or gateway.poll() is not None, 10)
    report_result(
        all(replies),
        f"status of import {import_status}; replies {replies}; gateway status {gateway.poll()}")
