"""The disk reads of one node of five block, while its heartbeats continue. The operator takes a
backup.

Correct: the backup completes within 120 s from the other four replicas, as it does while that node
is down.
"""

from report_support import FaultCluster, report_result

with FaultCluster(memory_bytes=None) as cluster:
    cluster.start_cluster()
    cluster.write_accounts(1000)
    backup_path = cluster.directory / "game.backup"
    healthy_seconds = cluster.time_command(
        "backup", backup_path.with_stem("healthy"), timeout_seconds=60
    )
    assert healthy_seconds is not None
    cluster.set_faults(5, read_delay_us=-1)
    hung_seconds = cluster.time_command("backup", backup_path, timeout_seconds=120)
    is_valid = (
        hung_seconds is not None
        and cluster.run_command("verify-backup", backup_path).returncode == 0
    )
    was_healthy = cluster.is_healthy()
    cluster.stop_nodes(5)
    down_seconds = cluster.time_command("backup", backup_path.with_stem("down"), timeout_seconds=60)
    report_result(
        is_valid,
        (
            f"backup_seconds: hung_disk={hung_seconds} healthy={healthy_seconds} "
            f"node_down={down_seconds}; was_healthy={was_healthy}"
        ),
    )
