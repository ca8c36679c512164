"""A shard with a write that waits for a readable copy expires no client, and then refuses new ones.

Promise (docs/operations.md): such a shard serves the readable records.
Steps, with 3 nodes, 1 shard, a small cache and a client_expiry of 5 s:
1. Leave an increment that no running replica can replay, as in
   unreadable_record_of_pending_write_stops_shard.py.
2. Send one write under each of 100,000 client ids, as short-lived processes would over time.
3. Write with a new client for 30 s.
Expected: the idle clients expire, and the write succeeds. Got: it is refused as overloaded.
--control sends the increment to an intact record.
"""

import contextlib
import socket
import struct
import sys
import time

from report_support import BASE_PORT, Client, Request, report_result, try_request, wait_until
from unreplayed_support import DamagedRecordCluster
from wire_support import (GET_KIND, HELLO_TYPE, REPLY_TYPE, REQUEST_TYPE, STRONG_WRITE_KIND,
                          WIRE_VERSION, encode_frame, encode_integers, encode_string)

BATCH_COUNT, BATCH_SIZE = 100, 1000


def write_with_new_client_ids(shard):
    hello = (encode_integers(WIRE_VERSION) + encode_string(b"game")
             + encode_integers(1, shard["leader"], 0, 0, 0, 0, 0, 0, 0, 1))
    operation = encode_integers(GET_KIND) + encode_string(b"other") + encode_integers(0, 0, 0, 0)
    frames = [encode_frame(REQUEST_TYPE, (
        encode_integers(STRONG_WRITE_KIND, 0, tag, shard["term"], 0, 5000, 0, 0, 0, 0)
        + encode_string(operation) + struct.pack("<QQ", time.time_ns() // 1000, tag)
        + encode_integers(1, 0, 0, 0, 0, 0, 0, 0, 0))) for tag in range(1, BATCH_SIZE + 1)]
    with socket.create_connection(("127.0.0.1", BASE_PORT + shard["leader"]), 10) as connection:
        connection.sendall(encode_frame(HELLO_TYPE, hello) + b"".join(frames))
        replies = connection.makefile("rb")
        reply_count = 0
        while reply_count < BATCH_SIZE and (header := replies.read(4)):
            reply_count += replies.read(struct.unpack("<I", header)[0])[0] == REPLY_TYPE


def write_with_new_client():
    with Client(cluster.config) as writer:
        return try_request(writer, Request(timeout=2).increment_field("new", "coins", 1))


with DamagedRecordCluster(cache_bytes="16MiB", client_expiry="5s") as cluster:
    cluster.start_cluster()
    client = Client(cluster.config)
    cluster.kill_leader_after_increment(client, "other" if "--control" in sys.argv else "damaged")
    assert wait_until(lambda: isinstance(write_with_new_client(), bytes), 30)
    for _ in range(BATCH_COUNT):
        assert wait_until(lambda: cluster.get_status()["shards"][0]["leader"], 30)
        with contextlib.suppress(OSError):  # The damaged replicas repeat their election.
            write_with_new_client_ids(cluster.get_status()["shards"][0])
    is_served = wait_until(lambda: isinstance(write_with_new_client(), bytes), 30)
    print(cluster.run_command("status").stdout)
    report_result(is_served, f"the write of a new client returns {write_with_new_client()!r}")
