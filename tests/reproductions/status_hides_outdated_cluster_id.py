"""`status --check` passes while every node refuses the clients that are opened by address.

Promise (docs/operations.md): `status --check` passes only for a healthy cluster, and tells when the
next node of a rolling restart may stop.

Steps: replace a cluster, with a copy of the file that the nodes do not get. Clients that are opened
by address work. Restart one node at a time, and wait for `status --check` after each.

Expected: such a client still works, or `status --check` has failed before the last restart.
Got: `status --check` and /health always pass. After the last restart, every node refuses them.
--control: the nodes get the new file.
"""

import shutil
import signal

from report_support import fetch_health_status, report_result, wait_until
from time_support import IS_CONTROL, ClockCluster

with ClockCluster(3, 3, 4, memory_bytes="512MiB") as cluster:
    cluster.start_cluster()
    cluster.stop_nodes(1, 2, 3)
    for node_id in (1, 2, 3):
        shutil.rmtree(cluster.get_data_directory(node_id))
    cluster.start_nodes(1, 2, 3)
    operator_config = shutil.copy(cluster.config, cluster.directory / "operator.toml")
    cluster.require_command("cluster", "create", "--config", operator_config)
    if IS_CONTROL:
        shutil.copy(operator_config, cluster.config)
    write_arguments = ("set", "player", "name", "a", "--config",
                       ",".join(cluster.addresses.values()))
    assert wait_until(lambda: cluster.run_command(*write_arguments).returncode == 0, 30)
    for node_id in (1, 2, 3):
        cluster.stop_nodes(node_id, signal_number=signal.SIGTERM)
        cluster.start_nodes(node_id)
        if not wait_until(lambda: cluster.run_command(
                "status", "--check", "--config", operator_config).returncode == 0, 20):
            report_result(not IS_CONTROL, f"`status --check` fails after restart {node_id}")
    write = cluster.run_command(*write_arguments)
    report_result(write.returncode == 0,
                  f"`status --check` passes; /health: {list(map(fetch_health_status, (1, 2, 3)))}; "
                  f"write: {write.stderr or 'ok'}")
