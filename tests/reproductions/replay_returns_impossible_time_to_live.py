"""A strong request's results must be those of one instant of the linearizable history.

Steps: a strong write that also reads a time to live reaches the witnesses, but its packets to the
leader are lost. 300 ms later another client creates the record with a time to live of 1,000 ms. The
leader is then killed, and its successor replays the write.
Expected: no time to live (the write came first), or one of at most 1,000 ms.
Got: about 1,300 ms. The replay reads the new record at the time at which the witnesses received the
request, when it did not exist.
--control: the packets to the witnesses are lost too, so the client's retry runs the request.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from protocol_support import IS_CONTROL, NodeProxy, execute_request, find_key, get_leaders
from report_support import BASE_PORT, Client, FaultCluster, Request, TandemKVError, report_result

SHARD_COUNT, TIME_TO_LIVE_MS = 10, 1000
KEY = find_key("lease", 0, SHARD_COUNT)

with FaultCluster(shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    proxies = {
        node_id: NodeProxy(BASE_PORT + 50 + node_id, BASE_PORT + node_id)
        for node_id in cluster.founder_ids
    }
    config_text = cluster.config.read_text()
    for node_id in cluster.founder_ids:
        config_text = config_text.replace(
            f':{BASE_PORT + node_id}"', f':{BASE_PORT + 50 + node_id}"'
        )
    proxy_config = cluster.directory / "proxy.toml"
    proxy_config.write_text(config_text)
    with Client(proxy_config) as client, Client(cluster.config) as other_client, ThreadPoolExecutor(
        1
    ) as pool:
        session, other_session = client.open_session(), other_client.open_session()
        for index in range(20):
            for opened_session in (session, other_session):
                opened_session.execute_request(
                    Request().set_field(
                        f"{{{KEY}}}:connect:{opened_session is session}", str(index), 1
                    )
                )
        leader_id = get_leaders(cluster)[0]
        lossy_proxies = list(proxies.values()) if IS_CONTROL else [proxies[leader_id]]
        for proxy in lossy_proxies:
            proxy.discards_requests = True
        future = pool.submit(
            execute_request,
            session,
            Request(timeout=5).get_time_to_live(KEY).set_field(KEY, "seen", 1),
        )
        time.sleep(0.3)
        other_session.execute_request(
            Request().set_field(KEY, "owner", "b").set_expiry(KEY, TIME_TO_LIVE_MS / 1000)
        )
        assert not future.done(), "the client has bypassed the proxy"
        cluster.stop_nodes(leader_id)
        for proxy in lossy_proxies:
            proxy.close_connections()
            proxy.discards_requests = False
        outcome = future.result()
        time_to_live_ms = (
            None if isinstance(outcome, TandemKVError) else outcome.results[0].get_integer()
        )
        report_result(
            (time_to_live_ms or 0) <= TIME_TO_LIVE_MS,
            (
                f"time_to_live_ms={time_to_live_ms}; the only one ever set is {TIME_TO_LIVE_MS};"
                f" {type(outcome).__name__}"
            ),
        )
