"""A node of 0.2.0 keeps running beside upgraded ones (docs/wire-format.md, Evolution).

A shard uses a feature only when all of its members have reported that level, and a client uses
parallel transactions only then (docs/protocol.md, T6).
Steps: nodes 1 and 2 are upgraded, and node 3, of 0.2.0, is replaced by an upgraded node 4. The
leader of shard 0 appends the view without node 3, which `shard throttle` keeps from its followers.
A client starts transactions, and that leader is killed.
Expected: node 3 keeps running, and the transactions commit or fail for a transient cause.
Got: the next leader logs parallel prepares, and node 3 aborts, also at every later start.
PREVIOUS_RELEASE_DIRECTORY names a built checkout of 0.2.0.
--control: the client connects after the leader was killed.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import report_support
from report_support import (BINARY, Client, FaultCluster, Request, count_outcomes, report_result,
                            try_request, wait_until)

IS_CONTROL = "--control" in sys.argv
OLD_BINARY = Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"]) / "build/bin/tandemkv"
OLD_NODE = 3


def start_old_node(cluster):
    report_support.BINARY = OLD_BINARY
    cluster.start_nodes(OLD_NODE)
    report_support.BINARY = BINARY


def run_transaction(client, number):
    request = Request(timeout=8)
    for index in range(12):
        request.increment_field(f"player:{number}:{index}", "coins", 1)
    return try_request(client, request)


with FaultCluster(node_count=3, shard_count=2, leader_return_delay="10m") as cluster:
    report_support.BINARY = OLD_BINARY
    cluster.start_nodes(1, 2, OLD_NODE)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    report_support.BINARY = BINARY
    for node_id in (1, 2):
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_health()
    cluster.start_additional_node(4)
    for shard, node_id in ((0, 1), (1, 2)):
        cluster.require_command("shard", "transfer", shard, node_id)
    cluster.require_command("shard", "throttle", 0, 1)
    cluster.require_command("node", "replace", OLD_NODE, 4, "--no-wait")
    assert wait_until(lambda: all(OLD_NODE not in shard["voters"]
                                  for shard in cluster.get_status()["shards"]), 20)
    if IS_CONTROL:
        cluster.stop_nodes(1)
    with Client(cluster.config) as client, ThreadPoolExecutor(20) as pool:
        futures = [pool.submit(run_transaction, client, number) for number in range(20)]
        if not IS_CONTROL:
            time.sleep(0.2)
            cluster.stop_nodes(1)
        outcomes = [future.result() for future in futures]
    time.sleep(2)
    exit_statuses = [cluster.nodes[OLD_NODE].poll()]
    if exit_statuses[0] is not None:
        print(cluster.read_log(OLD_NODE).splitlines()[-1])
        start_old_node(cluster)
        time.sleep(5)
        exit_statuses.append(cluster.nodes[OLD_NODE].poll())
    counts = count_outcomes(outcomes)
    report_result(exit_statuses == [None] and "InvalidArgumentError" not in counts,
                  f"node {OLD_NODE} has exit_statuses={exit_statuses}; transactions: {counts}")
