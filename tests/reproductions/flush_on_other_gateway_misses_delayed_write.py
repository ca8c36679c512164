"""After SESSION FLUSH, no INDETERMINATE write of the client can still take effect.

Steps: a proxy delays the requests of one gateway, so a write gets INDETERMINATE while every shard
serves. The client reconnects to another gateway, sends SESSION FLUSH, and reads the key. The proxy
then delivers the write.
Expected: SESSION FLUSH fails, or the value does not change afterward.
Got: OK, and the value changes. Neither the other gateway nor a node has seen the write.
--control reconnects to the same gateway.
"""

from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, start_gateway
from protocol_support import NodeProxy
from report_support import BASE_PORT, FaultCluster, report_result, wait_until

with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    start_gateway(cluster, port=GATEWAY_PORT + 1)
    proxy = NodeProxy(BASE_PORT + 70, BASE_PORT + 1)
    config_text = cluster.config.read_text().replace(f':{BASE_PORT + 1}"', f':{BASE_PORT + 70}"')
    cluster.config = cluster.directory / "proxy.toml"
    cluster.config.write_text(config_text)
    start_gateway(cluster)
    connection, observer = RespConnection(), RespConnection(GATEWAY_PORT + 1)
    assert connection.run_command("SET coins 1") == "OK"
    proxy.forwards_requests.clear()
    reply = connection.run_command("SET coins 2")
    assert reply.startswith("INDETERMINATE"), reply
    connection.close()
    port = GATEWAY_PORT if IS_CONTROL else GATEWAY_PORT + 1
    reply = RespConnection(port).run_command("SESSION FLUSH")
    assert observer.run_command("GET coins") == b"1"
    proxy.forwards_requests.set()
    is_applied = wait_until(lambda: observer.run_command("GET coins") == b"2", 5)
    report_result(reply != "OK" or not is_applied, f"got {reply!r}; is_applied={is_applied}")
