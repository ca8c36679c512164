"""SESSION FLUSH misses an INDETERMINATE write after a renewal of the client's certificate.

Promise (docs/gateway.md, After a failed write): such a write counts for every connection that the
same host opens to that gateway after the error. SESSION FLUSH and reads of its fields wait for it.
Steps: redis-py connects with TLS, and its certificate files are then renewed. A proxy delays the
gateway's requests, so a write gets INDETERMINATE. redis-py reconnects, which loads the new files,
and sends SESSION FLUSH. The proxy then delivers the write.
Expected: SESSION FLUSH fails, or the value does not change afterward.
Got: OK, and the value changes.
--control leaves out the renewal.
"""

import shutil

import redis
from gateway_support import GATEWAY_PORT, IS_CONTROL, start_gateway
from protocol_support import NodeProxy
from report_support import BASE_PORT, report_result, wait_until
from user_support import TlsCluster


def open_client(port):
    return redis.Redis("127.0.0.1", port, ssl=True, ssl_ca_certs=str(credentials / "ca.crt"),
                       ssl_certfile=str(credentials / "tls.crt"),
                       ssl_keyfile=str(credentials / "tls.key"), ssl_check_hostname=False)


def run_command(client, *words):
    try:
        return client.execute_command(*words)
    except redis.ResponseError as error:
        return str(error)


with TlsCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    credentials = cluster.directory / "application"
    shutil.copytree(cluster.directory / "credentials/client", credentials)
    start_gateway(cluster, port=GATEWAY_PORT + 1)
    proxy = NodeProxy(BASE_PORT + 70, BASE_PORT + 1)
    config_text = cluster.config.read_text().replace(f':{BASE_PORT + 1}"', f':{BASE_PORT + 70}"')
    cluster.config = cluster.directory / "proxy.toml"
    cluster.config.write_text(config_text)
    start_gateway(cluster)
    writer, observer = open_client(GATEWAY_PORT), open_client(GATEWAY_PORT + 1)
    assert writer.set("coins", 1)
    if not IS_CONTROL:
        cluster.require_command("credentials", "issue", "--role", "client",
                                "--authority-directory", cluster.directory / "credentials",
                                "--output-directory", cluster.directory / "renewal")
        shutil.copytree(cluster.directory / "renewal", credentials, dirs_exist_ok=True)
    proxy.forwards_requests.clear()
    reply = run_command(writer, "SET", "coins", 2)
    assert str(reply).startswith("INDETERMINATE"), reply
    writer.connection_pool.disconnect()
    reply = run_command(writer, "SESSION", "FLUSH")
    assert observer.get("coins") == b"1"
    proxy.forwards_requests.set()
    is_applied = wait_until(lambda: observer.get("coins") == b"2", 5)
    report_result(reply != b"OK" or not is_applied, f"got {reply!r}; is_applied={is_applied}")
