"""`shard rebuild` accepts the last intact replica of a shard, and nothing can reverse that while a
voter is dead.

Promise: a majority serves, `node replace` works for dead nodes, and the output "gets a new copy".
Steps: five nodes with 45 MB in one shard. Node 5 is dead for good. Run `shard rebuild 0 NODE` for
nodes 1 to 4 in a loop; each command returns at once. Then run `node replace 5 6 --no-wait`, and
read for up to 40 s.
Expected: the command refuses the last intact replica, or the four identical replicas serve again.
Got: all four commands succeed. The shard refuses every request for ever, and node 6 receives no
copy.
--control leaves out node 4.
"""

import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result, wait_until

with MembershipCluster(shard_count=1) as cluster:
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.write_accounts(1500)
    cluster.write_coins(100)
    cluster.stop_nodes(5)
    time.sleep(2)
    for node_id in (1, 2, 3) if IS_CONTROL else (1, 2, 3, 4):
        result = cluster.run_command("shard", "rebuild", 0, node_id)
        print(f"exit status {result.returncode}: {result.stdout}{result.stderr}", end="")
    cluster.start_additional_node(6)
    cluster.require_command("node", "replace", 5, 6, "--no-wait")
    if not wait_until(lambda: cluster.read_coins() == {"100": 40}, 40):
        print(cluster.run_command("status").stdout)
    counts = cluster.read_coins()
    report_result(
        counts == {"100": 40}, f"strong reads of 40 records with four of five nodes up: {counts}"
    )
