"""`export --backup` lists an expired record if the clocks disagreed during the backup.

Steps: a record expires while 3 nodes are stopped. Start two of them, one with its clock an hour
behind. Run `backup`, and `export --backup` of its file.
Expected: the record is not listed, or the export fails as an export from the cluster does.
Got: exit status 0, with the record.
--control: both clocks are correct.
"""

import time

from report_support import FaultCluster, report_result, wait_until
from time_support import IS_CONTROL

with FaultCluster(node_count=3, shard_count=4) as cluster:
    cluster.start_cluster()
    cluster.require_command("set", "login:1", "server", "a")
    cluster.require_command("set-expiry", "login:1", 3000)
    cluster.stop_nodes(*cluster.founder_ids)
    time.sleep(5)
    cluster.set_faults(2, clock_offset_seconds=0 if IS_CONTROL else -3600)
    cluster.start_nodes(1, 2)
    assert wait_until(lambda: cluster.run_command("get", "login:2", "server").returncode == 2, 30)
    time.sleep(2)
    backup_path = cluster.directory / "game.backup"
    cluster.require_command("backup", backup_path)
    export = cluster.run_command("export", "--backup", backup_path)
    report_result(
        "login:1" not in export.stdout,
        f"export exited with {export.returncode}: {export.stdout.strip()}",
    )
