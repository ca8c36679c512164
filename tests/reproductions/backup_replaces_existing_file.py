"""`backup` replaces a file that appears while it syncs its output, and both commands report
success.

Promise (`backup` refuses a path that exists): a backup that was reported as saved is not
overwritten.
Steps: start `backup FILE` with an output disk whose fsync takes 4 s. Meanwhile write a record, and
run a second `backup FILE`, which succeeds. Wait for the first command.
Expected: the first command fails with "already exists", and FILE is the second backup.
Got: both exit with 0, and FILE is the older backup, without the record that was acknowledged before
the second one started.
--control: the fsync has no delay.
"""

import sys
import time

from report_support import FaultCluster, report_result

is_control = "--control" in sys.argv

with FaultCluster(node_count=1, shard_count=4) as cluster:
    cluster.start_cluster()
    cluster.write_accounts(10)
    backup_path = cluster.directory / "game.backup"
    cluster.set_faults("first_backup", write_delay_us=0 if is_control else 4_000_000)
    first_backup = cluster.spawn_process("first_backup", "backup", backup_path)
    time.sleep(2)
    cluster.require_command("set", "purchase:1", "item", "sword")
    second_backup = cluster.run_command("backup", backup_path)
    first_backup.wait(timeout=60)
    has_record = "purchase:1" in cluster.require_command("export", "--backup", backup_path)
    report_result(
        second_backup.returncode != 0 or has_record,
        (
            f"exit statuses {first_backup.returncode} and {second_backup.returncode};"
            f" has_record={has_record}"
        ),
    )
