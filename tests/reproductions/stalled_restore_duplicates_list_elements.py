"""A `restore` that stalls and resumes after its repeat leaves duplicate elements in a large list.

Promise (docs/backup.md): `restore --overwrite` replaces the records that are in the backup, and
such commands may run side by side.
Steps: back up a list of 200,000 elements. Run `restore --overwrite`, and pause the command while it
loads the list, as a partition of its machine would. Repeat the command. Resume the first one.
Expected: if both exit with 0, the list is that of the backup.
Got: both exit with 0, and the list has up to twice the elements. The first command notices the
fence of the second, and continues in the middle of the record. `import` and `restore --prefix` do
the same, also if two of them merely start together.
--control kills the first command instead of resuming it.
"""

import json
import signal

from gateway_support import IS_CONTROL
from report_support import Client, FaultCluster, Request, report_result, try_request

ELEMENT_COUNT = 200000
with FaultCluster(3, 4) as cluster:
    cluster.start_cluster()
    export_path, backup_path = cluster.directory / "list.jsonl", cluster.directory / "game.backup"
    elements = [f"order:{index}" for index in range(ELEMENT_COUNT)]
    export_path.write_text(json.dumps({"key": "queue", "fields": {"orders": {"list": elements}}}))
    cluster.require_command("import", export_path)
    cluster.require_command("backup", backup_path)
    cluster.require_command("delete-record", "queue")
    with Client(cluster.config, default_timeout=20) as client:

        def read_length():
            return int(try_request(client, Request().get_size("queue", "orders")) or 0)

        first = cluster.spawn_process("first", "restore", "--overwrite", backup_path)
        while read_length() == 0:
            assert first.poll() is None, cluster.read_log("first")
        first.send_signal(signal.SIGSTOP)
        assert read_length() < ELEMENT_COUNT * 0.9, "the command was paused too late"
        cluster.require_command("restore", "--overwrite", backup_path)
        assert read_length() == ELEMENT_COUNT
        first.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        exit_status = first.wait()
        report_result(
            read_length() == ELEMENT_COUNT,
            f"the first command exited with {exit_status}, and the list has {read_length()} of"
            f" {ELEMENT_COUNT} elements",
        )
