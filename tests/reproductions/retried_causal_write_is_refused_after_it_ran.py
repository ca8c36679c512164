"""After any error except Indeterminate, a request never takes effect.

Steps: a client sends a causal increment of "coins". The leader executes it, and the reply is lost
with the connection. Before the client has reconnected, an operator runs `config set
strong_only_fields=["coins"]`.
Expected: the retry gets the first attempt's result, or an error that matches the record.
Got: InvalidArgument, which means "not applied", while the record has the increment.
--control: the setting names another field.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from protocol_support import IS_CONTROL, NodeProxy, execute_request
from report_support import (
    BASE_PORT,
    Client,
    FaultCluster,
    Request,
    TandemKVError,
    report_result,
    try_request,
)

with FaultCluster(shard_count=10) as cluster:
    cluster.start_cluster()
    proxies = [
        NodeProxy(BASE_PORT + 50 + node_id, BASE_PORT + node_id) for node_id in cluster.founder_ids
    ]
    config_text = cluster.config.read_text()
    for node_id in cluster.founder_ids:
        config_text = config_text.replace(
            f':{BASE_PORT + node_id}"', f':{BASE_PORT + 50 + node_id}"'
        )
    proxy_config = cluster.directory / "proxy.toml"
    proxy_config.write_text(config_text)
    with Client(proxy_config) as client, Client(cluster.config) as observer, ThreadPoolExecutor(
        1
    ) as pool:
        session = client.open_session()
        session.execute_request(Request().set_field("player:1", "coins", 100))
        for proxy in proxies:
            proxy.discards_replies = True
        future = pool.submit(
            execute_request, session, Request("causal").increment_field("player:1", "coins", -30)
        )
        time.sleep(0.05)
        assert not future.done(), "the client has bypassed the proxy"
        cluster.require_command(
            "config",
            "set",
            'strong_only_fields=["gems"]' if IS_CONTROL else 'strong_only_fields=["coins"]',
        )
        time.sleep(0.3)
        for proxy in proxies:
            proxy.close_connections()
            proxy.discards_replies = False
        outcome = future.result()
        coins = try_request(observer, Request().get_field("player:1", "coins"))
        is_refused = (
            isinstance(outcome, TandemKVError) and type(outcome).__name__ != "IndeterminateError"
        )
        report_result(
            coins == b"100" if is_refused else coins == b"70", f"outcome={outcome!r} coins={coins}"
        )
