"""After a mistaken `shard vouch`, a replica with lost writes follows a leader of a reused term.

Promise (docs/operations.md, Vouching for a disk; V12): a replica that returns with lost writes does
not follow, and `status` lists it under `committed writes that the leader lacks`.
Trigger: three nodes. Nodes 2 and 3 stop, and node 2's directory is copied. Nodes 1 and 2 elect a
leader and commit writes. The power fails. Node 3 and the copy get a vouch, elect a leader in the
same term and at the same index, and commit other writes. Node 1 returns.
Cause: V12 compares only terms and indexes, and the vouched replicas have forgotten that term.

Expected: `status` lists node 1.
--snapshot makes the leader send a snapshot instead of entries.
--control gives the vouched replicas a further election before their writes.
"""

import shutil
import sys
import time

from membership_support import copy_directory
from report_support import report_result, wait_until
from review_support import IS_CONTROL, ReviewCluster

USES_SNAPSHOT = "--snapshot" in sys.argv
SETTINGS = {"retained_wal_bytes": 0, "history_bytes": 0, "retained_log_bytes": "1MiB",
            "wal_segment_bytes": "1MiB", "checkpoint_wal_bytes": "8MiB",
            "checkpoint_interval": "2s"} if USES_SNAPSHOT else {}

with ReviewCluster(3, 1, leader_return_delay="1h", **SETTINGS) as cluster:
    def get_shard():
        return cluster.get_status()["shards"][0]

    def transfer_leadership(node_id):
        cluster.require_command("shard", "transfer", 0, node_id)
        assert wait_until(lambda: get_shard()["leader"] == node_id, 20)

    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.write_coins(1)
    time.sleep(1)
    cluster.stop_nodes(2, 3)
    time.sleep(1)
    copy_directory(cluster.get_data_directory(2), cluster.directory / "copy")
    cluster.start_nodes(2)
    for coins in range(96, 101):
        cluster.write_coins(coins)
    time.sleep(1)
    lost_term = get_shard()["term"]
    cluster.cut_power()
    shutil.rmtree(cluster.get_data_directory(2))
    (cluster.directory / "copy").rename(cluster.get_data_directory(2))
    cluster.start_nodes(2, 3)
    time.sleep(3)
    for node_id in (2, 3):
        cluster.require_command("shard", "vouch", node_id, "--disk-is-current",
                                "--former-machine-is-reset")
    assert wait_until(lambda: cluster.read_coins() == b"1", 20)
    assert get_shard()["term"] == lost_term, "the vouched replicas have elected in another term"
    if IS_CONTROL:
        transfer_leadership(5 - get_shard()["leader"])
    cluster.write_accounts(1000 if USES_SNAPSHOT else 20)
    time.sleep(6 if USES_SNAPSHOT else 0)
    cluster.start_nodes(1)
    is_listed = wait_until(lambda: "that the leader lacks" in get_shard()["problem"], 10)
    print(cluster.run_command("status").stdout)
    if not is_listed:
        transfer_leadership(1)
    report_result(is_listed, f"node 1 is listed: {is_listed}; a strong read returned b'1' after "
                             f"the vouch, and now {cluster.read_coins()!r}")
