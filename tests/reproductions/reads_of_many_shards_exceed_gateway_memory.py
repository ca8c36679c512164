"""Concurrent MGETs of absent keys on many shards take a gateway beyond its --memory-bytes.

Promise: GAT15. The gateway stays within --memory-bytes.
Trigger: each of 9,000 connections reads a friend list of 60 keys, on 100 shards. No fault.
Cause: a command reserves its encoded bytes, but no pool counts the client's state of each part:
the calls of a transaction, or with --causal the tasks of submit_parts (src/gateway/shard_reads.cc).
--control gives the keys of each command a common tag.
"""

import collections
import resource
import sys
from pathlib import Path

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, encode_command, start_gateway
from membership_support import MembershipCluster
from report_support import report_result

CONNECTION_COUNT = 9000
KEY_COUNT = 60
LIMIT_MIB = 512
PREFIX = ["CAUSAL"] if "--causal" in sys.argv else []


def get_peak_memory_mib(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def encode_read(player_index):
    owner = f"{{{player_index}}}" if IS_CONTROL else player_index
    return encode_command([*PREFIX, "MGET", *(f"{owner}:{index}" for index in range(KEY_COUNT))])


descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
with MembershipCluster(3, shard_count=100, memory_bytes="2GiB") as cluster:
    cluster.start_cluster()
    gateway = start_gateway(cluster, "--memory-bytes", f"{LIMIT_MIB}MiB")
    connections = [RespConnection(timeout_seconds=60) for _ in range(CONNECTION_COUNT)]
    assert all(connection.run_command("PING") == "PONG" for connection in connections)
    earlier_peak_mib = get_peak_memory_mib(gateway)
    for connection, command in zip(connections, list(map(encode_read, range(CONNECTION_COUNT)))):
        connection.socket.sendall(command)
    replies = (connection.read_reply() for connection in connections)
    outcomes = collections.Counter(
        reply.get_prefix() if isinstance(reply, ErrorReply) else "ok" for reply in replies)
    peak_mib = get_peak_memory_mib(gateway)
    report_result(peak_mib <= LIMIT_MIB,
                  f"{earlier_peak_mib=} {peak_mib=} {LIMIT_MIB=} outcomes={dict(outcomes)}")
