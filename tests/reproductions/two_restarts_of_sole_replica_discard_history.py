"""With replica_count = 1, two restarts without a checkpoint between them discard the history.

Promise (docs/changes.md, History): a node keeps its history for history_retention, up to
history_bytes.
Steps: with default settings, write a record and take a backup, which causes a checkpoint. Restart
the node with SIGTERM, write again, and restart it again. Run `tandemkv changes --since 1h`.
Expected: both writes.
Got: a gap instead of every write before the checkpoint, and exit status 3.
--control leaves out the second restart.
"""

import json
import signal
import sys

from report_support import FaultCluster, report_result


def restart_node():
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    cluster.start_nodes(1)
    cluster.require_health()


with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    cluster.require_command("set", "player:1", "coins", 1)
    cluster.require_command("backup", cluster.directory / "backup")
    restart_node()
    cluster.require_command("set", "player:1", "coins", 2)
    if "--control" not in sys.argv:
        restart_node()
    result = cluster.run_command("changes", "--key", "player:1", "--since", "1h")
    line_types = [json.loads(line)["type"] for line in result.stdout.splitlines()]
    report_result(result.returncode == 0 and line_types.count("changed") == 2,
                  f"changes printed {line_types} and exited with {result.returncode}")
