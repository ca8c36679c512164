"""A leader that a scrub has outvoted serves the disputed record until it receives its own verdict.

Promise (docs/guarantees.md, Limits): a leader answers from silently changed data only until a scrub
has found it. docs/rules, D1 and D4: the records that differ are refused.

Steps, with 3 nodes, 1 shard and a short scrub_interval:
1. Write a balance, of which node 1 changes one digit, as a memory error would.
2. Stop node 3, and let node 1 lead. A scrub reports a conflict, and the balance is refused.
3. Keep sending increments of the balance, and of other records. Start node 3.

Expected: nodes 2 and 3 outvote node 1, and every increment is refused or has the right result.
Got: node 1 executes increments on its wrong balance, whose effects replace both right copies.
--control sends no increment until node 1 has been rebuilt.
"""

import sys
import threading
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import Client, Request, report_result, try_request, wait_until

with ConflictCluster(3, 1, scrub_interval="20s") as cluster:
    cluster.start_cluster()
    cluster.write_balance()
    cluster.stop_nodes(3)
    cluster.transfer_leadership(1)
    assert wait_until(cluster.has_conflict, 50)
    assert not isinstance(cluster.read_balance(), bytes)
    client = Client(cluster.config)
    stop_event = threading.Event()
    balances = []

    def send_increments(key):
        while not stop_event.is_set():
            value = try_request(client, Request("causal").increment_field(key, "coins", 1))
            if key == "player" and isinstance(value, bytes):
                balances.append(int(value))

    threads = [threading.Thread(target=send_increments, args=(key,), daemon=True)
               for key in ["player", "other"] * 4]
    if "--control" in sys.argv:
        cluster.start_nodes(3)
        cluster.require_health()
    for thread in threads:
        thread.start()
    if "--control" not in sys.argv:
        cluster.start_nodes(3)
    assert wait_until(lambda: balances, 30)
    time.sleep(2)
    stop_event.set()
    for thread in threads:
        thread.join()
    cluster.require_health()
    value = int(cluster.read_balance())
    print(cluster.read_log(1))
    report_result(max(*balances, value) < 2 * BALANCE,
                  f"the first increment of {BALANCE} returns {balances[0]}, a later read {value}")
