"""`restore --overwrite` keeps an idempotency key that was used after the backup, and removes its
effects.

Promise: keys and outcomes survive a restore together with their effects.
Steps: give two players 100 coins each. Take a backup. Transfer 30 coins under an idempotency key.
Run `restore --overwrite`. Repeat the transfer with the same key.
Expected: after a successful repeat the balances are 70 and 130. A refusal of the restore that
changes nothing passes, and so does an error for the repeat that does not claim that the transfer
was applied.
Got: the repeat succeeds with is_repeat and the results 70 and 130, while both players have 100
coins.
--control: the transfer precedes the backup.
"""

import sys

from report_support import Client, FaultCluster, Request, TandemKVError, report_result
from tandemkv import DuplicateError

is_control = "--control" in sys.argv


def make_transfer():
    return (
        Request()
        .increment_field("player:1", "coins", -30)
        .increment_field("player:2", "coins", 30)
        .set_idempotency_key("order:1")
    )


with FaultCluster(node_count=3, shard_count=4) as cluster:
    cluster.start_cluster()
    backup_path = cluster.directory / "game.backup"
    with Client(cluster.config) as client:
        session = client.open_session()
        session.execute_request(
            Request().set_field("player:1", "coins", 100).set_field("player:2", "coins", 100)
        )
        if is_control:
            session.execute_request(make_transfer())
        cluster.require_command("backup", backup_path)
        if not is_control:
            session.execute_request(make_transfer())
    restore = cluster.run_command("restore", "--overwrite", backup_path)
    with Client(cluster.config) as client:
        session = client.open_session()
        try:
            reply = session.execute_request(make_transfer())
            outcome = (
                f"is_repeat={reply.is_repeat} "
                f"results={[result.get_integer() for result in reply.results]}"
            )
            is_reported_applied = True
        except TandemKVError as error:
            outcome, is_reported_applied = repr(error), isinstance(error, DuplicateError)
        balances = [
            result.get_integer()
            for result in session.execute_request(
                Request().get_field("player:1", "coins").get_field("player:2", "coins")
            ).results
        ]
    is_effect_required = is_reported_applied or restore.returncode != 0
    report_result(
        balances == ([70, 130] if is_effect_required else [100, 100]),
        f"restore exit status {restore.returncode}; repeat: {outcome}; stored balances {balances}",
    )
