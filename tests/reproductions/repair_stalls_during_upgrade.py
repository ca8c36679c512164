"""The replicas of a node that fails during a rolling upgrade are not repaired.

Promises: releases work together during an upgrade (docs/wire-format.md, Evolution), and the
replicas of a node that is silent for repair_delay move to other nodes (docs/operations.md).

Steps: start five nodes of an earlier release with 3 replicas per shard. Upgrade nodes 1 and 2, and
kill node 3.

Expected: node 3 soon votes in no shard, or `status` names the upgrade as the cause.
Got: the shards of nodes 1, 2 and 3 keep two live replicas. `status` lists their moves for ever, and
`status --check` fails, for which the upgrade of the next node waits.
PREVIOUS_RELEASE_DIRECTORY names a built checkout of 0.2.0 or 0.3.0.
--control: no node is upgraded.
"""

import os
import signal
import time
from pathlib import Path

import report_support
from report_support import BINARY, report_result, wait_until
from time_support import IS_CONTROL, ClockCluster

with ClockCluster(5, 3, 10, memory_bytes="512MiB", repair_delay="10s") as cluster:
    report_support.BINARY = Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"]) / "build/bin/tandemkv"
    cluster.start_cluster()
    report_support.BINARY = BINARY
    assert any(sorted(shard["voters"]) == [1, 2, 3] for shard in cluster.get_status()["shards"])
    for node_id in () if IS_CONTROL else (1, 2):
        cluster.stop_nodes(node_id, signal_number=signal.SIGTERM)
        cluster.start_nodes(node_id)
        cluster.require_health()
    time.sleep(3)
    cluster.stop_nodes(3)
    is_repaired = wait_until(
        lambda: all(3 not in shard["voters"] for shard in cluster.get_status()["shards"]), 45)
    status = cluster.run_command("status").stdout
    report_result(is_repaired or "upgrade" in status, status)
