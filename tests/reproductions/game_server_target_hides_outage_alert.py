"""With a game server among the targets, TandemKVShardUnavailable does not fire when every node is
down.

Promise: docs/monitoring.md. `prometheus.yml` "scrapes every *.targets.json beside it"; append the
client's metrics to the game server's page, "and give its target the label `cluster`";
ShardUnavailable is the critical alert for a shard without a leader. The target then gets
job="tandemkv", by which the rules select nodes.

Steps: run Prometheus with the shipped files, the output of `metrics-targets`, and a game server's
target that has the label `cluster`. Kill all nodes, and wait 70 s. Needs the program `prometheus`.

Expected: TandemKVShardUnavailable fires.
Got: it is not even pending, since max(up{job="tandemkv"}) is 1.
--control has no target for the game server.
"""

import http.server
import sys
import threading

from report_support import BASE_PORT, Client, FaultCluster, report_result, wait_until
from user_support import get_alert_states, start_prometheus

GAME_SERVER_PORT = BASE_PORT + 91


class MetricsHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "text/plain; version=0.0.4")
        self.end_headers()
        self.wfile.write(client.format_metrics().encode())

    def log_message(self, *arguments):
        pass


with FaultCluster(shard_count=5) as cluster:
    cluster.start_cluster()
    client = Client(cluster.config)
    server = http.server.HTTPServer(("127.0.0.1", GAME_SERVER_PORT), MetricsHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    start_prometheus(cluster, [] if "--control" in sys.argv else [f"127.0.0.1:{GAME_SERVER_PORT}"])

    cluster.stop_nodes(*cluster.founder_ids)
    report_result(
        wait_until(lambda: get_alert_states().get("TandemKVShardUnavailable") == "firing", 70),
        get_alert_states(),
    )
