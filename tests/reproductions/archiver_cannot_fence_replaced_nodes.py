"""After the primary's nodes were replaced, its running archiver never fences it: two clusters
serve.

Promise (docs/standby.md): after `standby promote`, the primary "is fenced as soon as one of its
archivers runs". Only one that cannot reach the archive, or has no archiver, keeps serving.
Trigger: `node replace` for each node, one at a time, while the archiver runs. It follows the new
nodes, logs nothing, and the standby stays current.
Cause: each thread of Archiver::start_threads (src/archive/writer/archiver.cc) has its own copy of
the node addresses. The thread for the fence first fetches the cluster map once a promotion exists,
and then knows only the nodes from the start of the process.
--control leaves one of the first nodes in the cluster.
"""

import signal
import sys

from report_support import Request, TandemKVError, report_result, try_request, wait_until
from standby_support import Scenario, require_condition

with Scenario() as scenario:
    primary = scenario.create_cluster("primary", shard_count=2)
    standby = scenario.create_cluster("standby", shard_count=2)
    url = scenario.create_archive()
    archiver = primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    standby.start_process("applier", "standby", "follow", url)

    primary.start_further_nodes(4, 5, 6)
    for node_id in (1, 2) if "--control" in sys.argv else (1, 2, 3):
        primary.require_command("node", "replace", node_id, node_id + 3)
        primary.signal_nodes(signal.SIGKILL, node_id)

    primary.require_command("set", "player:7", "sword", "1")
    cut_number = scenario.wait_for_new_cut(url)
    require_condition(lambda: standby.get_standby_cut() >= cut_number, "the standby")
    warning_count = sum("[info]" not in line for line in scenario.read_log("archiver").splitlines())
    print("archiver's warnings before the promotion:", warning_count)
    print(standby.require_command("standby", "promote", url), end="")
    wait_until(lambda: "primary" not in primary.require_command("standby", "status"), 25)
    assert archiver.poll() is None, scenario.read_log("archiver")
    print("archiver:", scenario.read_log("archiver").strip().split("\n")[-1])

    selling_names = []
    for name, cluster in (("primary", primary), ("standby", standby)):
        sale = (Request().require_exists("player:7", "sword").delete_field("player:7", "sword")
                .set_field(f"buyer:{name}", "sword", "1"))
        with cluster.open_client(timeout_seconds=3) as client:
            if not isinstance(try_request(client, sale), TandemKVError):
                selling_names.append(name)
    assert "standby" in selling_names, "the promoted standby does not serve"
    report_result(selling_names == ["standby"], f"clusters_that_sold_the_sword={selling_names}")
