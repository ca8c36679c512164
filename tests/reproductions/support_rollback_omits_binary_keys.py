"""support_rollback.py deletes a record whose key is not UTF-8 without saving it.

Promise (docs/recipes.md): with `--apply`, the example first saves the present records as JSON
Lines, from which `tandemkv import` brings them back.
Steps: back up player:42. Create the record "player:42:item:" plus a binary id of 16 bytes. Run
`support_rollback.py --apply FILE`, and then `tandemkv import FILE`.
Expected: the item exists again.
Got: the rollback deletes the item, FILE lacks it, and both commands exit with 0.
--control writes the id in hexadecimal.
"""

import os
import subprocess
import sys

from membership_support import IS_CONTROL, MembershipCluster
from report_support import BINARY, PROJECT_DIRECTORY, Client, Request, report_result

item_id = bytes.fromhex("9f3ce1a07b5d4c8ea2f6d1b49c07e35a")
item_key = b"player:42:item:" + (item_id.hex().encode() if IS_CONTROL else item_id)
with MembershipCluster(1, shard_count=2) as cluster:
    cluster.start_cluster()
    backup_path, saved_path = cluster.directory / "game.backup", cluster.directory / "saved.jsonl"
    cluster.require_command("set", "player:42", "coins", 100)
    cluster.require_command("backup", backup_path)
    with Client(cluster.config, default_timeout=20) as client:
        session = client.open_session()
        session.execute_request(
            Request().set_field("player:42", "coins", 20).set_field(item_key, "name", "sword"))
        subprocess.run(
            [sys.executable, PROJECT_DIRECTORY / "examples/support_rollback.py", cluster.config,
             "42", backup_path, "--apply", saved_path], check=True,
            env={**os.environ, "PATH": f"{BINARY.parent}:{os.environ['PATH']}"})
        cluster.require_command("import", saved_path)
        coins, name = (result.value for result in session.execute_request(
            Request().get_field("player:42", "coins").get_field(item_key, "name")).results)
    report_result((coins, name) == (b"20", b"sword"),
                  f"after the import, coins={coins!r} and the item has name={name!r}")
