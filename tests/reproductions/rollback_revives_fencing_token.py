"""The support rollback of docs/recipes.md revives a former login, which then undoes the rollback.

Promise: "no guarded write of a former login applies". The rollback recipe says: "Log the player out
first, so that no game server writes its copy back."

Trigger: a player is logged in, by the login recipe, while a backup is made. Support later logs the
player out by deleting the lock and the fence, after which the server's guarded save is refused.
Support then runs the recipe's command, `restore --key player:42 --prefix '{player:42}:'`. The
control makes the backup before the login.

Cause: the recipes name the fencing token's record `{player:42}:fence`, which that prefix selects,
so the rollback writes the old token back (docs/recipes.md, "Login" and "Support rollback";
examples/support_rollback.py selects the same prefix). The script takes its keys and its command
from docs/recipes.md, so that it follows a corrected recipe.
"""

import re
import shlex

from clients_support import IS_CONTROL, read_record, start_small_cluster
from report_support import PROJECT_DIRECTORY, Client, FaultCluster, Request, report_result
from tandemkv import ConditionFailedError

RECIPES = (PROJECT_DIRECTORY / "docs/recipes.md").read_text()
LOCK_KEY, FENCE_KEY = (
    key.replace("ada", "42")
    for key in re.search(r'lock, fence = "(.+?)", "(.+?)"', RECIPES).groups()
)
RESTORE_OPTIONS = shlex.split(
    re.findall(r"^tandemkv restore \S+ (.+)$", RECIPES, re.M)[-1].replace("--dry-run", ""),
    comments=True,
)
TOKEN = "token-of-server-1"


def try_save(session, coins):
    try:
        session.execute_request(
            Request()
            .require_equal(FENCE_KEY, "token", TOKEN)
            .set_field("player:42", "coins", coins)
        )
        return True
    except ConditionFailedError:
        return False


with FaultCluster(node_count=3, shard_count=2) as cluster:
    start_small_cluster(cluster)
    backup_path = cluster.directory / "last-night.backup"
    with Client(cluster.config, default_timeout=20) as client:
        server, support = client.open_session(), client.open_session()
        support.execute_request(Request().set_field("player:42", "coins", 100))
        if IS_CONTROL:
            cluster.require_command("backup", backup_path)
        server.execute_request(
            Request()
            .require_no_record(LOCK_KEY)
            .set_field(LOCK_KEY, "owner", TOKEN)
            .set_expiry(LOCK_KEY, 60)
            .set_field(FENCE_KEY, "token", TOKEN)
        )
        if not IS_CONTROL:
            cluster.require_command("backup", backup_path)
        assert try_save(server, 999999)
        support.execute_request(Request().delete_record(LOCK_KEY).delete_record(FENCE_KEY))
        assert not try_save(server, 999999), "the logout has not fenced the server"
        print(cluster.require_command("restore", backup_path, *RESTORE_OPTIONS))
        assert read_record(cluster, "player:42") == {b"coins": b"100"}
        is_applied = try_save(server, 999999)
    report_result(
        not is_applied,
        f"former login's save applied={is_applied}, player={read_record(cluster, 'player:42')}",
    )
