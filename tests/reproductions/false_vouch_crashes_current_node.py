"""After a mistaken `shard vouch` for one shard, the node with the current disk aborts at every
start.

Promise: a false declaration loses writes, here of one shard; a majority serves the other shards.
Steps: three nodes. Copy the directory of node 2. Stop node 3, and write to every shard. Cut the
power. Start node 3, and node 2 on its copy; no running node knows that the copy is old. Vouch for
shard 0 only. Start node 1, up to three times.
Expected: node 1 keeps running, and the other shards serve their latest values.
Got: node 1 aborts at every start, for shard 0, so the shards that nobody vouched for lose their
only current replica.
--control does not vouch.
"""

import shutil
import subprocess
import time

from report_support import Client, Request, count_outcomes, report_result, try_request, wait_until
from review_support import IS_CONTROL, ReviewCluster, find_key

SHARD_COUNT = 3
keys = [find_key("player", shard, SHARD_COUNT) for shard in range(SHARD_COUNT)]
with ReviewCluster(3, SHARD_COUNT) as cluster:

    def run_on_keys(selected_keys, make_request):
        with Client(cluster.config, default_timeout=5) as client:
            return [try_request(client, make_request(key)) for key in selected_keys]

    def write_coins(coins):
        outcomes = run_on_keys(keys, lambda key: Request().set_field(key, "coins", coins))
        assert count_outcomes(outcomes) == {"ok": SHARD_COUNT}, outcomes

    cluster.start_cluster()
    write_coins(1)
    cluster.stop_nodes(2, 3)
    subprocess.run(
        ["cp", "-a", cluster.get_data_directory(2), cluster.directory / "copy"], check=True
    )
    cluster.start_nodes(2)
    time.sleep(2)
    for coins in range(96, 101):
        write_coins(coins)
    cluster.cut_power()
    shutil.rmtree(cluster.get_data_directory(2))
    (cluster.directory / "copy").rename(cluster.get_data_directory(2))
    cluster.start_nodes(2, 3)
    time.sleep(3)
    for node_id in () if IS_CONTROL else (2, 3):
        cluster.require_command("shard", "vouch", node_id, "--shard", 0, "--disk-is-current",
                                "--former-machine-is-reset")
    time.sleep(2)
    exit_codes = []
    while len(exit_codes) < 3:
        cluster.start_nodes(1)
        if not wait_until(lambda: cluster.nodes[1].poll() is not None, 6):
            break
        exit_codes.append(cluster.nodes[1].returncode)
    values = run_on_keys(keys[1:], lambda key: Request().get_field(key, "coins"))
    print(*(line for line in cluster.read_log(1).splitlines() if "invariant" in line), sep="\n")
    report_result(
        not exit_codes and values == [b"100"] * len(values),
        f"exit codes of node 1: {exit_codes}; reads of the other shards: {values}",
    )
