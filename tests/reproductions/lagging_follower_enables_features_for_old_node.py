"""A transaction is atomic during the upgrade from 0.2.0, and has no effect after an error.

A shard uses a feature only when all of its members have reported that level (docs/wire-format.md,
Evolution), and a client uses parallel transactions only then (docs/protocol.md, T6).
Steps: nodes 1 to 3 of 0.2.0 hold all shards. Node 1 is upgraded, and node 2 is stopped. Node 3 is
drained to node 4, of 0.2.0, and is upgraded. Node 2 returns upgraded, and needs snapshots.
Meanwhile new clients run trades between a shard that node 1 leads and one that node 4 leads.
Expected: node 4 keeps running, and each trade is applied whole.
Got: a trade fails with InvalidArgument, yet its seller is paid and its buyer is not charged. Node 4
aborts at a parallel prepare, also at every later start.
PREVIOUS_RELEASE_DIRECTORY names a built checkout of 0.2.0.
--control: the clients connect after node 2 has caught up.
"""

import itertools
import os
import signal
import sys
import time
from pathlib import Path

import report_support
from report_support import (BINARY, Client, FaultCluster, Request, TandemKVError, report_result,
                            try_request, wait_until)
from tandemkv import IndeterminateError, InvalidArgumentError

IS_CONTROL = "--control" in sys.argv
OLD_BINARY = Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"]) / "build/bin/tandemkv"
OLD_NODE = 4
SHARD_COUNT = 24


class MixedCluster(FaultCluster):
    def upgrade_node(self, node_id):
        self.stop_nodes(node_id, signal_number=signal.SIGTERM)
        self.start_nodes(node_id)

    def start_old_nodes(self, *node_ids):
        report_support.BINARY = OLD_BINARY
        self.start_nodes(*node_ids)
        report_support.BINARY = BINARY


def count_shards_of_voter(cluster, node_id):
    return sum(node_id in shard["voters"] for shard in cluster.get_status()["shards"])


def create_account_per_shard(cluster):
    """Returns a key for each shard. A page of a scan has the keys of one shard."""
    with Client(cluster.config) as client:
        session = client.open_session()
        for index in range(300):
            session.execute_request(Request().set_field(f"account:{index}", "name", "ada"))
        keys, cursor = [], b""
        while cursor is not None:
            page = session.execute_request(Request().scan_keys("account:", cursor)).results[0]
            keys.append(page.elements[0])
            cursor = page.value
    assert len(keys) == SHARD_COUNT, keys
    return keys


def run_trade(cluster, field, buyer, seller):
    """Returns the outcome. The reads let the new client learn the present views."""
    with Client(cluster.config) as client:
        for key in (buyer, seller) * 3:
            try_request(client, Request().get_field(key, field))
        return try_request(client, Request().increment_field(buyer, field, -1)
                           .increment_field(seller, field, 1))


with MixedCluster(node_count=3, shard_count=SHARD_COUNT, retained_wal_bytes=0,
                  retained_log_bytes="4MiB", snapshot_bytes_per_second="4MiB",
                  leader_return_delay="10m") as cluster:
    report_support.BINARY = OLD_BINARY
    cluster.start_cluster()
    # A new client first asks a shard's preferred leader, which is its first voter here.
    preferred_shards = {shard["shard"] for shard in cluster.get_status()["shards"]
                        if shard["voters"][0] == 2}
    cluster.start_additional_node(OLD_NODE)
    report_support.BINARY = BINARY
    cluster.upgrade_node(1)
    cluster.require_health()
    cluster.stop_nodes(2, signal_number=signal.SIGTERM)
    cluster.require_command("node", "add", OLD_NODE, "--no-wait")
    # The drain of such a shard waits for node 2, which thereby gets a link to node 3 and its level.
    assert wait_until(lambda: count_shards_of_voter(cluster, 2) < SHARD_COUNT, 30)
    cluster.require_command("node", "drain", 3, "--no-wait")
    assert wait_until(lambda: count_shards_of_voter(cluster, 3) <= SHARD_COUNT // 3, 30)
    time.sleep(2)
    cluster.upgrade_node(3)
    cluster.write_accounts(3000)
    shards = [shard["shard"] for shard in cluster.get_status()["shards"]
              if sorted(shard["voters"]) == [1, 2, OLD_NODE] and shard["shard"] in preferred_shards]
    assert len(shards) >= 2, shards
    for shard in range(SHARD_COUNT):
        cluster.require_command("shard", "transfer", shard, 1)
    keys = create_account_per_shard(cluster)
    for shard in shards[1::2]:
        cluster.require_command("shard", "transfer", shard, OLD_NODE)
    cluster.start_nodes(2)
    time.sleep(1)
    if IS_CONTROL:
        cluster.require_health()
    trades = []
    for buyer_shard, seller_shard in itertools.product(shards[::2] * 3, shards[1::2]):
        if cluster.nodes[OLD_NODE].poll() is None:
            arguments = (f"coins:{len(trades)}", keys[buyer_shard], keys[seller_shard])
            trades.append((*arguments, run_trade(cluster, *arguments)))
    time.sleep(2)
    exit_statuses = [cluster.nodes[OLD_NODE].poll()]
    if exit_statuses[0] is not None:
        print(cluster.read_log(OLD_NODE).splitlines()[-1])
        cluster.start_old_nodes(OLD_NODE)
        time.sleep(3)
        exit_statuses.append(cluster.nodes[OLD_NODE].poll())
    violations = []
    with Client(cluster.config, default_timeout=40) as client:
        for field, buyer, seller, outcome in trades:
            reply = client.open_session().execute_request(
                Request(decider=buyer).get_field(buyer, field).get_field(seller, field))
            balances = [result.value for result in reply.results]
            is_correct = (
                balances == [None, None] and isinstance(outcome, TandemKVError)
                or balances == [b"-1", b"1"] and isinstance(outcome, (bytes, IndeterminateError)))
            if not is_correct or isinstance(outcome, InvalidArgumentError):
                violations.append(f"{outcome!r} with balances={balances}")
    report_result(exit_statuses == [None] and not violations,
                  f"node {OLD_NODE} has exit_statuses={exit_statuses}; "
                  f"of {len(trades)} trades, these are wrong: {violations}")
