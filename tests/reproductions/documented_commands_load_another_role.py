"""`restore` fails on an operator's machine, and `metrics-targets` and `status` fail on a reader's.

Promises: docs/operations.md (opening): every command "with TLS, uses the operator's credentials".
docs/security.md: copy `operator/` to operators' machines, for "status, administration, backup";
copy `reader/` to dashboards, for `status`, `top` and `metrics-targets`. docs/monitoring.md gives
its command for "`reader` or `operator` credentials".

Steps: a cluster with TLS. A machine has cluster.toml and credentials/operator; another has
credentials/reader. Run the commands of docs/backup.md and docs/monitoring.md unchanged.

Expected: all exit with 0.
Got: `restore` fails with "cannot read credentials/client/ca.crt" after it has read the whole
backup, and the reader's commands with "cannot read credentials/operator/ca.crt".
--control copies the credentials of every role to both machines.
"""

import sys

from report_support import report_result
from user_support import TlsCluster, run_program

EXTRA_ROLES = {"client", "operator"} if "--control" in sys.argv else set()

with TlsCluster(node_count=3, shard_count=4) as cluster:
    cluster.start_cluster()
    operator_directory = cluster.create_machine("operator", {"operator"} | EXTRA_ROLES)
    reader_directory = cluster.create_machine("reader", {"reader"} | EXTRA_ROLES)
    cluster.require_command("set", "player:1", "coins", "100")
    backup = run_program(
        "backup", "--config", "cluster.toml", "game.backup", directory=operator_directory
    )
    assert backup.returncode == 0, backup.stderr
    cluster.require_command("delete-record", "player:1")

    failures = []
    for directory, arguments in (
        (operator_directory, ["restore", "--config", "cluster.toml", "game.backup"]),
        (reader_directory, ["metrics-targets", "--config", "cluster.toml"]),
        (reader_directory, ["status", "--config", "cluster.toml"]),
    ):
        result = run_program(*arguments, directory=directory)
        if result.returncode != 0:
            failures.append(f"{arguments[0]}: {result.stderr.splitlines()[-1]}")
    report_result(not failures, "\n".join(failures))
