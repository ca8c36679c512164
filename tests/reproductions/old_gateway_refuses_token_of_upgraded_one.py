"""During the last step of a rolling upgrade, programs of 0.4.0 refuse the tokens of upgraded ones.

Promise: the upgrade has no outage, and old gateways and clients "work until then"
(docs/upgrade.md).
Trigger: the nodes and one of two gateways are upgraded. A session moves from that gateway to the
other. Where every gateway or game server both exports and imports, no order of step 4 avoids this.
Cause: from cluster version 5 on, a token has three more parts (src/client/session_token.cc).
Right behavior: SESSION IMPORT succeeds.
--control exports on the old gateway, and imports on the new one.
ROLLING_RELEASE_DIRECTORY names a built checkout of release 0.4.0.
"""

import os
from pathlib import Path

import report_support
from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, start_gateway
from known_support import SmallCluster
from report_support import report_result

with SmallCluster(3, shard_count=1) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    report_support.BINARY = Path(os.environ["ROLLING_RELEASE_DIRECTORY"], "build/bin/tandemkv")
    start_gateway(cluster, port=GATEWAY_PORT + 1)
    exporter, importer = RespConnection(), RespConnection(GATEWAY_PORT + 1)
    if IS_CONTROL:
        exporter, importer = importer, exporter
    assert exporter.run_command("HSET player:1 item sword") == 1
    reply = importer.run_command(["SESSION", "IMPORT", exporter.run_command("SESSION EXPORT")])
    report_result(reply == "OK", f"SESSION IMPORT gets {reply!r}")
