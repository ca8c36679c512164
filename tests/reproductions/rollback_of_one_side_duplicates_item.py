"""A rollback of one side of a trade duplicates its item, with exit status 0.

Trigger: player 1 gives a sword to player 2 after the backup, and only player 1 is rolled back.
Cause: journal/operations/rollback-in-one-transaction.md.
--control selects both players.
"""

from known_support import IS_CONTROL, SmallCluster, read_field, require_reply
from report_support import Client, Request, report_result

KEYS = ["player:1", "player:2"]

with SmallCluster(1, shard_count=1) as cluster:
    cluster.start_cluster()
    backup_path = cluster.directory / "game.backup"
    with Client(cluster.config) as client:
        require_reply(client, Request().set_field(KEYS[0], "sword", "1"))
        cluster.require_command("backup", backup_path)
        require_reply(
            client, Request().delete_field(KEYS[0], "sword").set_field(KEYS[1], "sword", "1"))
        cluster.run_command("restore", backup_path,
                            *(f"--key={key}" for key in KEYS[:2 if IS_CONTROL else 1]))
        sword_count = sum(read_field(client, key, "sword") is not None for key in KEYS)
    report_result(sword_count == 1, f"sword_count={sword_count}")
