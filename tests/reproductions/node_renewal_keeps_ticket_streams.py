"""The UDP streams of a ticket stay open after the renewal of the node's certificate.

Promise (docs/security.md, Tickets): a ticket "is void once the node's certificate is renewed ...
Its UDP streams then close at random times within 10 s".
Trigger: a client has streams to two nodes. The peer certificate is renewed as documented, and the
client keeps sending requests for 14 s after every node has logged the reload.
Expected: the client has lost each of those streams once.
Cause: TicketAuthenticator::refresh_context (src/net/ticket_authenticator.cc:179) and
Cipher::is_revoked (line 74) test only the authorities, and not the node's ticket key.
--control replaces the authority instead, which closes the streams.
"""

import shutil
import sys
import time

from protocol_support import find_key
from report_support import Client, Request, report_result, try_request, wait_until
from user_support import TlsCluster


def get_client_metric(client, name):
    return int(next(line.split()[1] for line in client.format_metrics().splitlines()
                    if line.startswith(f"tandemkv_{name} ")))


def install_files(source_by_name, roles):
    reload_count = cluster.read_log(1).count("reloaded the credentials") + 1
    for role in roles:
        for name, source in source_by_name.items():
            shutil.copy(cluster.directory / source.format(role=role), credentials / role / name)
    assert wait_until(lambda: all(cluster.read_log(node_id).count("reloaded the credentials")
                                  >= reload_count for node_id in cluster.nodes), 10)


def write_all_shards():
    for shard in range(3):
        try_request(client, Request().increment_field(find_key("player", shard, 3), "coins", 1))


with TlsCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    credentials = cluster.directory / "credentials"
    client = Client(cluster.config, on_warning=lambda message: None)
    write_all_shards()
    stream_count = get_client_metric(client, "datagram_streams")
    assert stream_count > 0, "the client has no UDP stream"
    if "--control" in sys.argv:
        cluster.require_program("credentials", "create", "--output-directory", "new")
        (cluster.directory / "both.crt").write_text(
            (credentials / "ca.crt").read_text() + (cluster.directory / "new/ca.crt").read_text())
        for files in ({"ca.crt": "both.crt"},
                      {"tls.crt": "new/{role}/tls.crt", "tls.key": "new/{role}/tls.key"},
                      {"ca.crt": "new/ca.crt"}):
            install_files(files, ["client", "peer"])
            time.sleep(2)
    else:
        cluster.require_program("credentials", "issue", "--authority-directory", "credentials",
                                "--role", "peer", "--output-directory", "new")
        install_files({"tls.crt": "new/tls.crt", "tls.key": "new/tls.key"}, ["peer"])
    deadline = time.monotonic() + 14
    while time.monotonic() < deadline:
        write_all_shards()
        time.sleep(0.2)
    closed_count = get_client_metric(client, "client_connection_failures_total")
report_result(closed_count >= stream_count, f"{closed_count} of {stream_count} streams have closed")
