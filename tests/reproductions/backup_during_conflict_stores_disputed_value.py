"""During a conflict of replicas, a backup takes one replica and its copy for two that agree.

Promise (docs/rules, D4 and D5): a backup does not rest on one replica, and a shard whose
replicas differ without a majority refuses the records that may differ.

Steps, with 3 nodes and 1 shard:
1. Write a balance, of which node 1 changes one digit, as a memory error would.
2. Give node 3 an empty directory. It gets a snapshot from node 1, and `status` reports a conflict.
3. Stop node 2, which has the only right value. Run `backup`, and `export` that file.

Expected: the backup fails, as it does while node 2 runs.
Got: it exits with 0 and without a warning, and has the wrong balance.
--control leaves node 2 running.
"""

import shutil
import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import report_result, wait_until

with ConflictCluster(3, 1) as cluster:
    cluster.start_cluster()
    cluster.write_balance()
    cluster.transfer_leadership(1)
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3)
    assert wait_until(cluster.has_conflict, 30)
    if "--control" not in sys.argv:
        cluster.stop_nodes(2)
    time.sleep(2)
    assert not isinstance(cluster.read_balance(), bytes)
    backup_path = cluster.directory / "backup"
    result = cluster.run_command("backup", backup_path)
    print(result.stdout, result.stderr)
    records = cluster.require_command("export", "--backup", backup_path) \
        if result.returncode == 0 else ""
    report_result(result.returncode != 0 or str(BALANCE) in records,
                  f"the backup of {BALANCE} exits with {result.returncode}, and has {records!r}")
