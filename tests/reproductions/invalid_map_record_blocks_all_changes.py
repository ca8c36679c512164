"""One invalid write to the record of the cluster map blocks every later change of the map.

Promise: an invalid request gets Invalid.
Trigger: a StrongWrite frame of docs/wire-format.md to the metadata shard, with an operator's
rights. No shipped command or client library sends one.
Cause: the metadata shard accepts any write of an operator, and each change of the map starts with
MapStore::refresh_map (src/node/admin/map_store.cc), which fails for good.
--control writes an unused field of that record.
"""

import signal
import socket
import struct
import time

from known_support import IS_CONTROL, SmallCluster
from report_support import BASE_PORT, report_result
from tandemkv.request import OperationKind
from wire_support import (
    HELLO_TYPE,
    REPLY_TYPE,
    REQUEST_TYPE,
    STRONG_WRITE_KIND,
    WIRE_VERSION,
    encode_frame,
    encode_integers,
    encode_string,
)

SHARD_COUNT, CLUSTER_VERSION = 2, 4


def write_map_fields(shard, fields):
    """Returns the ReplyKind, or None if the node closes the connection."""
    hello = (
        encode_integers(WIRE_VERSION)
        + encode_string(b"game")
        + encode_integers(SHARD_COUNT, shard["leader"], 0, 0, 0, 0, 0, 0, 0, CLUSTER_VERSION)
    )
    operations = b"".join(
        encode_integers(OperationKind.SET)
        + encode_string(b"cluster_map/1")
        + encode_string(name)
        + encode_string(value)
        + encode_integers(0, 0)
        for name, value in fields.items()
    )
    request = (
        encode_integers(STRONG_WRITE_KIND, SHARD_COUNT, 1, shard["term"], 0, 5000, 0, 0, 0, 0)
        + encode_string(operations)
        + struct.pack("<QQ", time.time_ns() // 1000, 1)
        + encode_integers(1, 0, 0, 0, 0, 0, 0, 0, 0)
    )
    with socket.create_connection(("127.0.0.1", BASE_PORT + shard["leader"]), 20) as connection:
        connection.sendall(encode_frame(HELLO_TYPE, hello) + encode_frame(REQUEST_TYPE, request))
        replies = connection.makefile("rb")
        while header := replies.read(4):
            payload = replies.read(struct.unpack("<I", header)[0])
            if payload[0] == REPLY_TYPE:
                return payload[1]
    return None


with SmallCluster(4, replica_count=3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    cluster.require_command("config", "set", "lock_timeout=2s")
    reply_kind = write_map_fields(
        cluster.get_status()["metadata_shard"],
        {b"unused": b"\xff"} if IS_CONTROL else {b"layout": b"\xff", b"version": b"100"},
    )
    assert reply_kind is not None, "the node has refused the Hello or the frame"
    cluster.stop_nodes(*cluster.founder_ids, signal_number=signal.SIGTERM)
    cluster.start_nodes(*cluster.founder_ids)
    time.sleep(5)
    print("status --check:", cluster.run_command("status", "--check").returncode)
    failed_commands = []
    for arguments in [
        ("config", "set", "lock_timeout=3s"),
        ("node", "drain", "4"),
        ("shard", "split", "0"),
    ]:
        if cluster.time_command(*arguments, timeout_seconds=20) is None:
            failed_commands.append(" ".join(arguments[:2]))
    report_result(
        not failed_commands, f"reply kind {reply_kind}; failed after a restart: {failed_commands}"
    )
