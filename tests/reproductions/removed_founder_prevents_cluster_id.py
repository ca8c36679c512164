#!/usr/bin/env python3
"""`cluster create` never adds cluster_id to the file of a cluster that has replaced a founder.

Promise (docs/upgrade.md): once all nodes are upgraded, `tandemkv cluster create`
adds `cluster_id` to the configuration. docs/operations.md: a removed founder is stopped, and stays
in the configuration for ever.
Steps: replace a founder and stop it. Run `cluster create` with a file without cluster_id, as an
earlier release leaves it.
Expected: the file has the id, or the command prints the line that it lacks.
Got: the command exits with 0, writes nothing, and does not say so. Clients and empty nodes with
that file can still take another cluster for their own.

--control: the founder is not replaced.
"""

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result

with MembershipCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    cluster.start_additional_node(4)
    cluster.wait_until_listening(4, 1)
    if IS_CONTROL:
        cluster.require_command("node", "add", 4)
    else:
        cluster.require_command("node", "replace", 3, 4)
        cluster.terminate_nodes(3)
    cluster.require_health()
    cluster.config.unlink()
    cluster.write_config()
    assert "cluster_id" not in cluster.config.read_text()
    result = cluster.run_command("cluster", "create")
    output = (result.stdout + result.stderr).strip()
    report_result("cluster_id" in cluster.config.read_text() + output,
                  f"exit status {result.returncode}: {output}")
