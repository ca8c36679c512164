"""A restored cluster lacks the primary's strong_only_fields, since the archiver asks an isolated
node.

Promise: a cut has the guarantees of a backup, whose restore adds strong_only_fields.
Trigger: the archiver's contact, a follower with the highest node id, is cut off from its peers, but
not from the archiver. The operator drains and removes it, and its process stays up. `config set`
protects the field coins. 15 s later the last cut is restored. --member leaves the node in the
cluster.
Cause: LogArchiver::refresh_map (src/archive/writer/log_archiver.cc) keeps its contact while every
shard is available. create_segment copies strong_only_fields from that contact's map.
--control heals the network after the removal.
"""

import sys
import time

from partition_support import RoutedCluster

from membership_support import IS_CONTROL
from report_support import Client, Request, TandemKVError, report_result, try_request, wait_until
from standby_support import Scenario

ISOLATED_ID = 4


def accepts_causal_write(config_path):
    with Client(config_path, default_timeout=10) as client:
        outcome = try_request(client, Request("causal").set_field("player:7", "coins", "9"))
    assert type(outcome).__name__ == "InvalidArgumentError" or not isinstance(
        outcome, TandemKVError
    ), outcome
    return not isinstance(outcome, TandemKVError)


with RoutedCluster(4, 3, shard_count=1) as primary, Scenario() as scenario:
    primary.start_nodes(1, 2, 3, 4)
    primary.require_command("cluster", "create")
    primary.require_health()
    url = scenario.create_archive()
    primary.require_command("set", "player:7", "coins", 1)
    primary.spawn_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    assert primary.get_status()["shards"][0]["leader"] != ISOLATED_ID
    primary.network.partition_nodes(
        [ISOLATED_ID], [node_id for node_id in (1, 2, 3, 4) if node_id != ISOLATED_ID]
    )
    time.sleep(2)
    if "--member" not in sys.argv:
        for command in ("drain", "remove"):
            primary.require_command("node", command, ISOLATED_ID)
    if IS_CONTROL:
        primary.network.heal_links()
    result = primary.run_command("config", "set", 'strong_only_fields=["coins"]')
    print("config set:", result.returncode, result.stdout.strip(), result.stderr.strip()[-300:])
    assert wait_until(lambda: not accepts_causal_write(primary.config), 20)
    time.sleep(15)
    scenario.wait_for_new_cut(url)
    target = scenario.create_cluster("target", node_count=1, shard_count=1)
    print(target.require_command("restore", "--archive", url, "--at", "latest"), end="")
    is_accepted = accepts_causal_write(target.config)
    report_result(not is_accepted, f"restored_cluster_accepts_causal_write_to_coins={is_accepted}")
