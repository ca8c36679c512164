"""`status` reports a serving node as down if it answers after more than 1 s.

Steps: three nodes, of which node 3 leads the only shard. Commands reach node 3 through a proxy that
delays its replies by 1.2 s. The links between the nodes have no delay. Run `get` and `status`.
Expected: `get` succeeds, and `status` reports node 3 as up.
Got: `get` succeeds, and node 3 is down. `status` has no option for its timeout.
--control: the delay is 0.1 s.
"""

import contextlib
import json
import socket
import time

from membership_support import IS_CONTROL
from protocol_support import NodeProxy
from report_support import BASE_PORT, FaultCluster, report_result

DELAY_SECONDS = 0.1 if IS_CONTROL else 1.2
NODE_PORT, PROXY_PORT = BASE_PORT + 3, BASE_PORT + 53


class DelayingProxy(NodeProxy):
    def copy_bytes(self, source, destination, flag_name):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(DELAY_SECONDS if flag_name == "discards_replies" else 0)
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


with FaultCluster(node_count=3, shard_count=1) as cluster:
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.require_command("shard", "transfer", 0, 3)
    cluster.require_command("set", "player:1", "coins", 100)
    DelayingProxy(PROXY_PORT, NODE_PORT)
    proxy_config = cluster.directory / "proxy.toml"
    proxy_config.write_text(
        cluster.config.read_text().replace(f':{NODE_PORT}"', f':{PROXY_PORT}"')
    )
    coins = cluster.require_command(
        "get", "player:1", "coins", "--timeout-ms", 20000, "--config", proxy_config
    )
    assert coins == "100", coins
    status = json.loads(cluster.require_command("status", "--json", "--config", proxy_config))
    node = next(node for node in status["nodes"] if node["id"] == 3)
    report_result(node["is_up"], f"node 3: is_up={node['is_up']} error={node.get('error')!r}")
