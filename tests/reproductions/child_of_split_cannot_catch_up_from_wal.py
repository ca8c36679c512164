"""A node that stops soon after a split cannot catch up the child shard from the retained WAL.

Promise: an absent node catches up from the WAL within retained_wal_bytes, and docs/operations.md,
`damaged data`: starting the other replicas repairs the shard.
Trigger: node 1 stops after `shard split`, before the next checkpoint (2 minutes by default) or WAL
segment of the other nodes. Clients write 60 MB, far below retained_wal_bytes. One record is
unreadable on the two other nodes. Node 1, which has the only readable copy, starts again.
Cause: WalHistory::find_start (src/worker/wal_history.cc) needs an index entry with the child's
generation, and the creation of the child adds none. So node 1 needs a snapshot of the child, which
a damaged leader never sends.

Expected: the record is readable within 30 s.
--control leaves out the split. --undamaged leaves out the damage, and expects no snapshot.
"""

import sys
import time

from report_support import report_result, wait_until
from unreplayed_support import VALUE, DamagedRecordCluster

with DamagedRecordCluster() as cluster:
    cluster.start_cluster(is_damaged=False)
    if "--control" not in sys.argv:
        print(cluster.require_command("shard", "split", 0, "--at", 65536))
    cluster.require_health()
    cluster.stop_nodes(1)
    assert wait_until(cluster.can_read_intact_record, 20)
    for _ in range(10):
        cluster.write_accounts(200)
    if "--undamaged" in sys.argv:
        cluster.start_nodes(1)
        cluster.require_health()
        lines = [line for node_id in (2, 3) for line in cluster.read_log(node_id).splitlines()
                 if "sends a snapshot" in line]
        report_result(not lines, f"the return of node 1 takes {len(lines)} snapshots: {lines}")
    cluster.damage_record()
    assert wait_until(cluster.can_read_intact_record, 20)
    assert not isinstance(cluster.read_field("damaged", "save"), bytes)
    time.sleep(3)
    assert not isinstance(cluster.read_field("damaged", "save"), bytes)
    cluster.start_nodes(1)
    is_repaired = wait_until(lambda: cluster.read_field("damaged", "save") == VALUE, 30)
    print(cluster.run_command("status").stdout)
    report_result(is_repaired, f"the record is readable after the return of node 1: {is_repaired}")
