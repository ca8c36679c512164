"""`restore --partial` without `--overwrite` replaces a record of a cluster that is not empty.

Promise (docs/backup.md): `restore` checks that the cluster is empty, and the target may have any
number of shards.
Steps: back up 12,000 records of 2 shards in two parts. Restore part 1 into a cluster of 3 shards.
Write the last key of part 2 with a strong request. Run `restore --partial` for part 2.
Expected: the command refuses the cluster, and the write stays.
Got: it succeeds, and the record has the value of the backup.
--control writes the first key of part 2 instead.
"""

import json
import shutil

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result

with MembershipCluster(1, shard_count=2) as cluster:
    cluster.start_cluster()
    keys = {f"player:{index:05}" for index in range(12000)}
    records_path = cluster.directory / "records"
    records_path.write_text(
        "\n".join(json.dumps({"key": key, "fields": {"coins": "1"}}) for key in keys))
    cluster.require_command("import", records_path)
    part_paths = [cluster.directory / f"nightly.{number}" for number in (1, 2)]
    process = cluster.spawn_process("backup", "backup", "--part=2/2", "--name=a", part_paths[1])
    cluster.require_command("backup", "--part=1/2", "--name=a", part_paths[0])
    assert process.wait() == 0, cluster.read_log("backup")

    cluster.terminate_nodes(1)
    shutil.rmtree(cluster.get_data_directory(1))
    cluster.clear_runtime_directory(1)
    cluster.shard_count = 3
    cluster.write_config()
    cluster.start_cluster()
    cluster.require_command("restore", "--partial", part_paths[0])
    missing_keys = sorted(keys - set(cluster.require_command("scan").split()))
    key = missing_keys[0 if IS_CONTROL else -1]
    cluster.require_command("set", key, "coins", 99)
    result = cluster.run_command("restore", "--partial", part_paths[1])
    coins = cluster.require_command("get", key, "coins")
    report_result(coins == "99", f"{result.returncode=}, {result.stderr=}; {key} has {coins=}")
