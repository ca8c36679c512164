"""A rollback above one request shows an item twice, and an interruption keeps it twice.

Promise: no read sees part of a transaction. docs/backup.md admits the behavior.
Trigger: `restore --prefix` of 6,000 records. The sword has moved from the first to the last
since the backup. A client reads both in one strong request. At the first wrong count, the
operator presses Ctrl-C, and the client sells each sword that it finds.
Cause: Rollback::replace_differences (src/backup/rollback.cc) loads the records in separate
requests, under a lease that stops no single-shard read and ends with the command.
--control uses 200 records, which fit one request.
"""

import signal
import time

from known_support import IS_CONTROL, SmallCluster, is_error, require_reply, try_execute
from report_support import Client, Request, report_result

KEYS = [f"player:{index:05}" for index in range(200 if IS_CONTROL else 6000)]
HOLDERS = [KEYS[0], KEYS[-1]]


def write_saves(client, value):
    for start in range(0, len(KEYS), 500):
        request = Request()
        for key in KEYS[start:start + 500]:
            request.set_field(key, "save", value * 2000)
        require_reply(client, request)


def count_swords(client):
    """Returns None if the read is refused."""
    reply = try_execute(
        client, Request().get_field(HOLDERS[0], "sword").get_field(HOLDERS[1], "sword")
    )
    return None if is_error(reply) else sum(result.value is not None for result in reply.results)


with SmallCluster(3, shard_count=1) as cluster:
    cluster.start_cluster()
    backup_path = cluster.directory / "game.backup"
    with Client(cluster.config) as client:
        write_saves(client, "a")
        require_reply(client, Request().set_field(HOLDERS[0], "sword", "1"))
        cluster.require_command("backup", backup_path)
        write_saves(client, "b")
        require_reply(
            client, Request().delete_field(HOLDERS[0], "sword").set_field(HOLDERS[1], "sword", "1")
        )
        command = cluster.spawn_process("rollback", "restore", backup_path, "--prefix", "player:")
        wrong_count, deadline = None, time.monotonic() + 50
        while command.poll() is None and wrong_count is None:
            assert time.monotonic() < deadline, "the rollback has not ended after 50 s"
            if (sword_count := count_swords(client)) not in (None, 1):
                wrong_count = sword_count
                command.send_signal(signal.SIGINT)
        command.wait(20)
        print("exit status:", command.returncode, cluster.read_log("rollback").splitlines()[-1:])
        sale_count = sum(
            not is_error(
                try_execute(
                    client,
                    Request(timeout=12)
                    .require_exists(key, "sword")
                    .delete_field(key, "sword")
                    .increment_field("market", "swords", 1),
                )
            )
            for key in HOLDERS
        )
    report_result(
        wrong_count is None and sale_count <= 1,
        f"wrong sword count of a strong read: {wrong_count}; sales of one sword: {sale_count}",
    )
