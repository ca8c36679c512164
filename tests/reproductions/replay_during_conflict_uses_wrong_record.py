"""A failover replays a write on a record that a scrub has found to differ.

Promise (docs/rules, D4): without a majority version, a leader refuses the records that may
differ. docs/guarantees.md: a leader answers from silently changed data only until a scrub finds it.

Steps, with 3 nodes and 1 shard:
1. Write a balance. A preloaded library changes one digit of it in node 1's cell, as a memory
   error would.
2. Give node 3 an empty directory. It gets a snapshot from node 1, and `status` reports a conflict.
3. Let node 2 lead. It refuses an increment of the balance. Pause it, and send another increment.

Expected: the increment is refused, or its result is right.
Got: it returns the wrong balance plus 1, and writes that to all replicas, which ends the conflict.
--control leaves out the pause.
"""

import shutil
import signal
import sys
import time

from conflict_support import BALANCE, ConflictCluster
from report_support import Client, Request, TandemKVError, report_result, wait_until

with ConflictCluster(3, 1) as cluster:
    cluster.start_cluster()
    cluster.write_balance()
    client = Client(cluster.config)
    cluster.transfer_leadership(1)
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3)
    assert wait_until(cluster.has_conflict, 30)
    assert not isinstance(cluster.read_balance(), bytes)
    cluster.transfer_leadership(2)
    session = client.open_session()

    def increment_balance():
        try:
            request = Request(timeout=10).increment_field("player", "coins", 1)
            return session.execute_request(request).results[0].value
        except TandemKVError as error:
            return error

    assert isinstance(increment_balance(), TandemKVError)
    time.sleep(2)
    if "--control" not in sys.argv:
        cluster.nodes[2].send_signal(signal.SIGSTOP)
    reply = increment_balance()
    cluster.nodes[2].send_signal(signal.SIGCONT)
    wait_until(lambda: not isinstance(cluster.read_balance(), TandemKVError), 25)
    value = cluster.read_balance()
    print(cluster.run_command("status").stdout)
    report_result(
        all(isinstance(item, TandemKVError) or int(item) - BALANCE in (0, 1)
            for item in (reply, value)),
        f"the increment of {BALANCE} returns {reply!r}, and a later read {value!r}")
