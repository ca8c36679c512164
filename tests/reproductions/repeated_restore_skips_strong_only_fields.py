"""A repeated `restore` succeeds although shards have not stored the backup's strong_only_fields.

Promise (docs): `config set` and `restore` fail unless the leader and a majority of each
shard have stored the settings. The cluster refuses causal writes to a strong-only field.
Steps: back up a cluster with strong_only_fields=["coins"]. Create another one of nine nodes with
three replicas per shard, and cut nodes 4 to 6, which share their shards, off from the others. Every
shard still serves. `restore` fails with "repeat the command later". Repeat it.
Expected: the repeat fails too, or else every causal write to coins is refused.
Got: the repeat exits with 0, and causal writes to coins commit on the shards of those nodes.
--control ends the partition before the repeat.
"""

import tempfile
import time

from membership_support import IS_CONTROL, MembershipCluster
from partition_support import RoutedCluster
from report_support import report_result

keys = [f"wallet:{index}" for index in range(20)]
with tempfile.TemporaryDirectory() as backup_directory:
    backup_path = f"{backup_directory}/game.backup"
    with MembershipCluster(1, shard_count=2) as source:
        source.start_cluster()
        source.require_command("config", "set", 'strong_only_fields=["coins"]')
        source.write_coins(100, len(keys))
        source.require_command("backup", backup_path)
    with RoutedCluster(9, 3, shard_count=9) as cluster:
        cluster.start_cluster()
        assert [4, 5, 6] in [sorted(shard["voters"]) for shard in cluster.get_status()["shards"]]
        cluster.network.partition_nodes([4, 5, 6], [1, 2, 3, 7, 8, 9])
        first = cluster.run_command("restore", backup_path)
        assert first.returncode == 1 and "repeat the command" in first.stderr, first
        if IS_CONTROL:
            cluster.network.heal_links()
            time.sleep(10)
        repeat = cluster.run_command("restore", backup_path)
        assert repeat.returncode == 0 or not IS_CONTROL, repeat
        accepted_count = sum(
            cluster.run_command("set", key, "coins", 0, "--consistency", "causal").returncode == 0
            for key in keys
        )
        report_result(
            repeat.returncode != 0 or accepted_count == 0,
            f"the first restore said {first.stderr.strip()!r}; the repeat exited with"
            f" {repeat.returncode}; {accepted_count} of {len(keys)} causal writes to coins"
            " were committed",
        )
