"""A replica that has missed a conflict accepts a write, which a failover replays on a wrong record.

Promise (docs/rules, D4): without a majority version, leaders and witnesses refuse the records
that may differ. docs/guarantees.md: a leader answers from changed data only until a scrub finds it.

Steps, with 3 nodes, 1 shard, a short scrub_interval, and scrubs that take several seconds:
1. Write a balance, of which node 1 changes one digit, as a memory error would.
2. Stop node 3. A scrub reports a conflict to nodes 1 and 2, of which node 2 leads.
3. Start node 3. During the next scrub, pause node 2, and send an increment of the balance.

Expected: the increment is refused, or its result is right.
Got: node 1 replays it from the witness of node 3. Its wrong result replaces both right copies.
--control leaves out the pause.
"""

import signal
import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import Client, Request, TandemKVError, report_result, try_request, wait_until

with ConflictCluster(3, 1, scrub_interval="20s", scrub_bytes_per_second="1MiB") as cluster:
    cluster.start_cluster()
    cluster.write_balance()
    cluster.write_accounts(300)
    cluster.stop_nodes(3)
    assert wait_until(cluster.has_conflict, 60)
    cluster.start_nodes(3)
    time.sleep(2)
    client = Client(cluster.config)
    for index in range(5):  # The client then knows the view, and uses the witnesses.
        try_request(client, Request().set_field(f"other:{index}", "coins", 1))
    assert cluster.has_conflict() and cluster.get_leader_count(2) == 1
    if "--control" not in sys.argv:
        cluster.nodes[2].send_signal(signal.SIGSTOP)
    reply = try_request(client, Request(timeout=5).increment_field("player", "coins", 1))
    cluster.nodes[2].send_signal(signal.SIGCONT)
    wait_until(lambda: isinstance(cluster.read_balance(), bytes), 30)
    value = cluster.read_balance()
    print(cluster.run_command("status").stdout)
    report_result(
        all(isinstance(item, TandemKVError) or int(item) - BALANCE in (0, 1)
            for item in (reply, value)),
        f"the increment of {BALANCE} returns {reply!r}, and a later read {value!r}")
