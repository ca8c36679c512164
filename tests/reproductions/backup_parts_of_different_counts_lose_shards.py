#!/usr/bin/env python3
"""Parts with different values of COUNT pass as a complete backup, although shards are missing.

Promise (docs/backup.md): a backup is the state of all shards. Commands that read a backup name the
missing parts, and `restore` and `verify-backup` accept some of the parts only with `--partial`.
Steps: write 200 records. Run `backup --part 1/2` and `backup --part 2/4` with one name, as after a
change from four backup machines to two that has reached only the first one's job. Verify the two
files, and restore them into a new cluster.
Expected: one of the commands fails, or the new cluster has all records.
Got: every command exits with 0, and the records of a quarter of the shards are missing.

--control: the second part is 2/2.
"""

import shutil

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result

RECORD_COUNT = 200


def run_or_pass(cluster, *arguments):
    """Ends the script with a pass if the command refuses its arguments or files."""
    result = cluster.run_command(*arguments)
    print((result.stdout + result.stderr).strip())
    if result.returncode != 0:
        assert not IS_CONTROL, f"{arguments} exited with {result.returncode}"
        report_result(True, f"{arguments[0]} refuses the parts")


with MembershipCluster(node_count=3, shard_count=16) as cluster:
    cluster.start_cluster()
    cluster.write_coins(100, RECORD_COUNT)
    paths = [cluster.directory / "nightly.1", cluster.directory / "nightly.2"]
    cluster.require_command("backup", "--part", "1/2", "--name", "nightly", paths[0])
    run_or_pass(cluster, "backup", "--part", "2/2" if IS_CONTROL else "2/4", "--name", "nightly",
                paths[1])
    run_or_pass(cluster, "verify-backup", *paths)
    cluster.stop_nodes(*cluster.founder_ids)
    for node_id in cluster.founder_ids:
        shutil.rmtree(cluster.get_data_directory(node_id))
    cluster.start_cluster()
    run_or_pass(cluster, "restore", *paths)
    restored_count = len(cluster.require_command("scan").splitlines())
    report_result(restored_count == RECORD_COUNT,
                  f"{restored_count} of {RECORD_COUNT} records were restored")
