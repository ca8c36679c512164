"""Writes during a conflict of replicas let the wrong leader overwrite the only right replica.

Promise (docs/rules, D4): without a majority version, a shard refuses the records that may
differ, and the operator chooses the version with `shard rebuild`.

Steps, with 3 nodes, 1 shard that node 1 leads, and little retained WAL:
1. Write a value. A preloaded library changes one byte of it in node 1's store, as a memory error
   would.
2. Give node 3 an empty directory. It gets a snapshot from node 1, and `status` reports a conflict.
3. Stop node 2, which has the only right value. Write 90 MB to other records, and start node 2.

Expected: the value stays refused, or is right.
Got: node 2 gets a snapshot from node 1. The cluster is healthy, and serves the wrong value.
--control leaves out the writes of step 3.
"""

import os
import shutil
import signal
import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import Client, Request, count_outcomes, report_result, try_request, wait_until

with ConflictCluster(3, 1, retained_wal_bytes="16MiB", retained_log_bytes="16MiB") as cluster:
    cluster.start_cluster()
    cluster.write_balance()
    client = Client(cluster.config)
    cluster.transfer_leadership(1)
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3)
    assert wait_until(cluster.has_conflict, 30)
    assert not isinstance(cluster.read_balance(), bytes)
    cluster.stop_nodes(2, signal_number=signal.SIGTERM)
    if "--control" not in sys.argv:
        print(count_outcomes(
            try_request(client, Request(timeout=1).set_field("other", "save", os.urandom(10**6)))
            for _ in range(90)))
    cluster.run_command("scan", "absent")  # Starts a checkpoint.
    time.sleep(3)
    cluster.start_nodes(2)
    wait_until(lambda: isinstance(cluster.read_balance(), bytes), 25)
    time.sleep(2)
    value = cluster.read_balance()
    print(cluster.run_command("status").stdout)
    report_result(not isinstance(value, bytes) or int(value) == BALANCE,
                  f"the read returns {value!r}")
