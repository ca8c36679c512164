"""A replica that a scrub has outvoted forgets that if its node restarts before it is stored.

Promise (docs/guarantees.md, Limits): a leader answers from silently changed data only until a scrub
has found it. docs/rules, Damaged cells: the condition is stored.

Steps, with 3 nodes, 1 shard, a short scrub_interval, and scrubs that take several seconds:
1. Write a balance, of which node 1 changes one digit, as a memory error would. Let node 1 lead.
2. During the scrub, let writes to its store fail with ENOSPC. `status` shows `damaged data`.
3. Stop node 1 with SIGTERM, end the fault, and start it.

Expected: node 1 is rebuilt, and the balance is right.
Got: it counts as intact, leads again and serves the wrong balance. The cluster is healthy.
--control leaves out the ENOSPC.
"""

import errno
import signal
import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import report_result, wait_until


def has_verdict():
    return "hash differs" in cluster.read_log(1)


with ConflictCluster(3, 1, scrub_interval="20s", scrub_bytes_per_second="512KiB") as cluster:
    cluster.start_cluster()
    cluster.write_balance()
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    cluster.start_nodes(1)  # With storage_fault_shim.c.
    start_time = time.monotonic()
    cluster.require_health()
    cluster.write_accounts(300)
    cluster.transfer_leadership(1)
    time.sleep(start_time + 26 - time.monotonic())
    assert not has_verdict()
    if "--control" not in sys.argv:
        cluster.set_storage_faults(1, write_errno=errno.ENOSPC, write_error_rate=1,
                                   path_filter="/store/")
    assert wait_until(has_verdict, 30)
    time.sleep(3)
    print(cluster.run_command("status").stdout)
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    cluster.set_storage_faults(1)
    cluster.start_nodes(1)
    wait_until(lambda: cluster.get_leader_count(1) == 1, 25)
    value = cluster.read_balance()
    report_result(not isinstance(value, bytes) or int(value) == BALANCE,
                  f"the read of {BALANCE} returns {value!r}")
