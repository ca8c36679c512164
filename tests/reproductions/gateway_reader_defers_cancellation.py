"""A `reader` behind a gateway blocks writes for longer than two periods of `lock_timeout`.

Promise (docs/security.md, Limits): the locks of a `reader` delay a write by at most two
`lock_timeout` periods, and a read that takes longer fails with `Conflict`.
Steps: no fault, default settings but for the gateway's timeout of 20 s. 100 connections with
`reader` credentials repeat a MULTI block that counts the fields of a large hash and reads two
small records on other shards. A game server increments those, with the default timeout of 2 s.
Expected: every write succeeds.
Got: writes time out. The gateway defers the cancellation of the reads (T10) with its own
credentials.
--control sends the same reads from a native client with `reader` credentials.
"""

import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, start_gateway
from protocol_support import execute_request, fill_record, find_key
from report_support import Client, Request, count_outcomes, report_result
from user_support import TlsCluster

SHARD_COUNT = 4
READER_COUNT = 100
player, guild, shop = (find_key("record", shard, SHARD_COUNT) for shard in (0, 2, 3))


class ReaderConnection(RespConnection):
    def __init__(self):
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        context.load_cert_chain(credentials / "tls.crt", credentials / "tls.key")
        self.socket = context.wrap_socket(socket.create_connection(("127.0.0.1", GATEWAY_PORT), 60),
                                          server_hostname=TlsCluster.GATEWAY_HOST)
        self.input = self.socket.makefile("rb")


def repeat_reads(delay_seconds):
    connection, session = ReaderConnection(), reader.open_session()
    request = Request(timeout=20).count_prefix(guild, "").count_prefix(guild, "")
    request.get_field(player, "coins").get_field(shop, "coins")
    time.sleep(delay_seconds)
    while time.monotonic() < end_time:
        if IS_CONTROL:
            execute_request(session, request)
        else:
            connection.run_pipeline("MULTI", ["HLEN", guild], ["HLEN", guild],
                                    ["HGET", player, "coins"], ["HGET", shop, "coins"], "EXEC")


with TlsCluster(node_count=3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    credentials = cluster.directory / "credentials/reader"
    start_gateway(cluster, "--timeout-ms", 20000)
    with (
        Client(cluster.config) as writer,
        Client(cluster.config, credentials_directory=credentials) as reader,
        ThreadPoolExecutor(READER_COUNT) as executor,
    ):
        fill_record(writer, guild, 500000)
        end_time = time.monotonic() + 20
        futures = [executor.submit(repeat_reads, index * 0.02) for index in range(READER_COUNT)]
        outcomes, durations = [], []
        while (start_time := time.monotonic()) < end_time:
            write = Request().increment_field((player, shop)[len(outcomes) % 2], "coins", 1)
            outcomes.append(execute_request(writer.open_session(), write))
            durations.append(time.monotonic() - start_time)
            time.sleep(0.05)
        for future in futures:
            future.result()
    counts = count_outcomes(outcomes)
    report_result(set(counts) == {"ok"}, f"writes: {counts}; longest: {max(durations):.1f} s")
