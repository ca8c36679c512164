"""One request whose list of participants repeats a shard is committed, and then exhausts the memory
of every leader.

Promises: a request that decodes but is invalid gets `Invalid` (docs/wire-format.md, Frames), and
resident memory stays within memory_bytes (docs/configuration.md, Memory).

Steps: three nodes with memory_bytes = 512MiB and two shards. Send one StrongWrite frame, within the
size limit, that names the other shard 16 million times in `participants`. Wait 10 s, restart all
nodes, and wait 15 s without any request. With --control the list names that shard once.

Expected: after the restart, the peak resident memory (VmHWM) of each node is at most 512 MiB.
Got: the request commits. Each node that leads the shard grows to 1.5 to 2.6 GiB, stalls and loses
the leadership to the next one, also after the restart.
"""

import socket
import struct
import sys
import time
from pathlib import Path

from report_support import BASE_PORT, FaultCluster, report_result
from wire_support import (GET_KIND, HELLO_TYPE, REPLY_TYPE, REQUEST_TYPE, STRONG_WRITE_KIND,
                          WIRE_VERSION, encode_frame, encode_integers, encode_string)

MEMORY_LIMIT_MIB = 512
PARTICIPANT_COUNT = 1 if "--control" in sys.argv else 16_000_000
SHARD_COUNT = 2
CLUSTER_VERSION = 4


def send_request(shard):
    """Returns the ReplyKind, or None if the node closes the connection."""
    hello = (
        encode_integers(WIRE_VERSION)
        + encode_string(b"game")
        + encode_integers(SHARD_COUNT, shard["leader"], 0, 0, 0, 0, 0, 0, 0, CLUSTER_VERSION)
    )
    operation = encode_integers(GET_KIND) + encode_string(b"player:1") + encode_integers(0, 0, 0, 0)
    request = (
        encode_integers(STRONG_WRITE_KIND, shard["shard"], 1, shard["term"], 0, 5000, 0, 0, 0, 0)
        + encode_string(operation)
        + struct.pack("<QQ", time.time_ns() // 1000, shard["shard"])
        + encode_integers(1, 0, 0, 0)
        + encode_string(bytes([1 - shard["shard"]]) * PARTICIPANT_COUNT)
        + encode_integers(0, 0, 0, 0)
    )
    with socket.create_connection(("127.0.0.1", BASE_PORT + shard["leader"]), 20) as connection:
        connection.sendall(encode_frame(HELLO_TYPE, hello) + encode_frame(REQUEST_TYPE, request))
        replies = connection.makefile("rb")
        while header := replies.read(4):
            payload = replies.read(struct.unpack("<I", header)[0])
            if payload[0] == REPLY_TYPE:
                return payload[1]
    return None


def get_peak_memory_mib(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


with FaultCluster(node_count=3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    # The shard that does not hold the key answers Invalid (8). Committed is 3.
    reply_kinds = [send_request(shard) for shard in cluster.get_status()["shards"]]
    assert None not in reply_kinds, "a node has refused the Hello or the frame"
    time.sleep(10)
    cluster.stop_nodes(1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    time.sleep(15)
    peaks = [get_peak_memory_mib(process) for process in cluster.nodes.values()]
    terms = [shard["term"] for shard in cluster.get_status()["shards"]]
report_result(
    max(peaks) <= MEMORY_LIMIT_MIB,
    (
        f"reply kinds {reply_kinds}; peak MiB per node after the restart {peaks}, limit"
        f" {MEMORY_LIMIT_MIB}; terms {terms}"
    ),
)
