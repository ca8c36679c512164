"""A rollback exits with 0, although its record has never equaled the backup.

Promise: a rollback makes the selected records equal to the backup. docs/backup.md admits the
behavior.
Trigger: `restore --key` of a record of 60 MiB. A client adds a field while the record is loaded,
which its request proves by counting the field `tandemkv:loading:`.
Cause: Rollback::find_writes (src/backup/rollback.cc) skips an oversized record after its load.
--control uses a record of 28 MiB, which can be compared.
"""

import os
import time

from known_support import IS_CONTROL, SmallCluster, is_error, read_field, require_reply, try_execute
from report_support import Client, Request, report_result

MARKER_PREFIX = "tandemkv:loading:"

with SmallCluster(3, shard_count=1, memory_bytes="1GiB") as cluster:
    cluster.start_cluster()
    backup_path = cluster.directory / "game.backup"
    with Client(cluster.config) as client:
        for index in range(28 if IS_CONTROL else 60):
            require_reply(
                client, Request().set_field("guild:1", f"save:{index:02}", os.urandom(1 << 20))
            )
        cluster.require_command("backup", backup_path)
        require_reply(client, Request().set_field("guild:1", "save:00", "changed"))
        for node_id in cluster.founder_ids:  # A slow disk lengthens the load.
            cluster.set_faults(node_id, write_delay_us=10000)
        command = cluster.spawn_process("rollback", "restore", backup_path, "--key", "guild:1")
        is_written_during_load, deadline = False, time.monotonic() + 60
        while command.poll() is None and not is_written_during_load:
            assert time.monotonic() < deadline, "the rollback has not ended after 60 s"
            reply = try_execute(client, Request().count_prefix("guild:1", MARKER_PREFIX))
            if not is_error(reply) and reply.results[0].get_integer():
                reply = try_execute(
                    client,
                    Request(timeout=0.6)
                    .count_prefix("guild:1", MARKER_PREFIX)
                    .set_field("guild:1", "sword", "1"),
                )
                is_written_during_load = not is_error(reply) and reply.results[0].get_integer() > 0
        command.wait(60)
        sword = read_field(client, "guild:1", "sword")
    print([line for line in cluster.read_log("rollback").splitlines() if not line.startswith("  ")])
    report_result(
        not (command.returncode == 0 and is_written_during_load and sword),
        f"exit status {command.returncode}; written during the load: "
        f"{is_written_during_load}; sword={sword!r}",
    )
