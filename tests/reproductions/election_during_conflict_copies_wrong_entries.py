"""During a conflict, a candidate takes the wrong entries from a voter, and then serves them.

Promise (docs/rules, D4): copies of one defective replica do not outvote the intact ones.

Steps, with 3 nodes, 1 shard and a short scrub_interval:
1. Let node 2 lead. Stop node 3. Write a balance, of which node 1 changes one digit, as a memory
   error would. A scrub reports a conflict.
2. Pause node 1, kill node 2, and start node 3. Resume node 1, which sends node 3 the missing
   entries with its pre-vote (F4).
3. Read the balance. Start node 2, and read it again.

Expected: the balance stays refused, or is right.
Got: node 3 leads, does not know of the conflict, and serves the wrong balance.
--control lets node 3 start before step 2.
"""

import signal
import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import report_result, wait_until

is_control = "--control" in sys.argv
with ConflictCluster(3, 1, scrub_interval="20s") as cluster:
    cluster.start_cluster()
    cluster.transfer_leadership(2)
    time.sleep(1)
    cluster.stop_nodes(3, signal_number=signal.SIGTERM)
    cluster.write_balance()
    assert wait_until(cluster.has_conflict, 50)
    time.sleep(1)
    if is_control:
        cluster.start_nodes(3)
        time.sleep(2)
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    cluster.stop_nodes(2)
    if not is_control:
        cluster.start_nodes(3)
    time.sleep(2)
    cluster.nodes[1].send_signal(signal.SIGCONT)
    time.sleep(4)
    values = [cluster.read_balance()]
    cluster.start_nodes(2)
    time.sleep(10)
    values.append(cluster.read_balance())
    print(cluster.run_command("status").stdout)
    report_result(all(not isinstance(value, bytes) or int(value) == BALANCE for value in values),
                  f"the reads of {BALANCE} return {values!r}")
