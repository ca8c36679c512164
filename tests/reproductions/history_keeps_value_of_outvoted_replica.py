"""`tandemkv changes` prints a silently changed value after a scrub has rebuilt that replica.

Promise (docs/guarantees.md, Limits): a leader answers from silently changed data only until a scrub
has found it. docs/changes.md: the history has the committed writes.

Steps, with 3 nodes, 1 shard and a short scrub_interval:
1. Write a balance, of which node 1 changes one digit, as a memory error would.
2. Wait until a scrub has found that, and node 1 is rebuilt. Let node 1 lead.
3. Print the history of the record, and again after a restart of node 1.

Expected: it has the balance that was written.
Got: it has the changed one, from the WAL of node 1, and the exit status is 0.
--control lets node 2 lead.
"""

import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import report_result, wait_until


def read_first_change(cluster):
    return cluster.require_command("changes", "--key", "player", "--since", "1h").splitlines()[0]


with ConflictCluster(3, 1, scrub_interval="5s") as cluster:
    cluster.start_cluster()
    cluster.write_balance()
    assert wait_until(lambda: "hash differs" in cluster.read_log(1), 30)
    time.sleep(2)
    cluster.require_health()
    leader_id = 2 if "--control" in sys.argv else 1
    cluster.transfer_leadership(leader_id)
    assert int(cluster.read_balance()) == BALANCE
    lines = [read_first_change(cluster)]
    cluster.stop_nodes(1)
    cluster.start_nodes(1)
    cluster.require_health()
    cluster.transfer_leadership(leader_id)
    lines.append(read_first_change(cluster))
    report_result(all(str(BALANCE) in line for line in lines),
                  f"the write of {BALANCE} is printed as {lines}")
