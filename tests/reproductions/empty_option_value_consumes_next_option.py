"""An option with an empty value, as in `--prefix=$UNSET`, takes the next option for its value.

Promise (docs/backup.md, docs/cli.md): `restore --dry-run` prints the differences and changes
nothing. An idempotency key has 1 to 256 bytes, and an empty one is refused.
Steps: back up player:1, and change it. Run `restore FILE --key player:1 --prefix= --dry-run`. Then
run `increment` for two players with `--idempotency-key= --timeout-ms=3000`.
Expected: each command is refused, as it is with `--prefix ''` and `--idempotency-key ''`.
Got: the restore takes "--dry-run" for the prefix, rolls player:1 back and exits with 0. The first
increment is applied with the key "--timeout-ms=3000", and the second gets `duplicate`.
--control passes each empty value as an argument of its own.
"""

from membership_support import IS_CONTROL, MembershipCluster
from report_support import report_result


def make_empty_option(name):
    return [name, ""] if IS_CONTROL else [f"{name}="]


with MembershipCluster(1, shard_count=2) as cluster:
    cluster.start_cluster()
    backup_path = cluster.directory / "game.backup"
    cluster.require_command("set", "player:1", "coins", 100)
    cluster.require_command("backup", backup_path)
    cluster.require_command("set", "player:1", "coins", 500)
    restore = cluster.run_command("restore", backup_path, "--key", "player:1",
                                  *make_empty_option("--prefix"), "--dry-run")
    coins = cluster.require_command("get", "player:1", "coins")
    increments = [cluster.run_command("increment", key, "coins", 5,
                                      *make_empty_option("--idempotency-key"), "--timeout-ms=3000")
                  for key in ("player:2", "player:3")]
    used_keys = cluster.require_command("scan", "idempotency:v2:")
    report_result(
        coins == "500" and not used_keys,
        f"the dry run exited with {restore.returncode} and left coins={coins} of 500; the"
        f" increments printed {[(run.stdout + run.stderr).strip() for run in increments]}, and"
        f" stored the idempotency keys {used_keys!r}")
