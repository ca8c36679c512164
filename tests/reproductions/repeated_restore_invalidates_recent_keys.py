"""A repeated restore makes the newest idempotency keys answer Indeterminate until they expire.

Promise: keys survive a restore together with their effects, so a repeat gets the first result. A
restore can be repeated with --overwrite.
Trigger: a backup under keyed load is restored, and `restore --overwrite` repeats that, as after a
failure. No client has used the target.
Cause: the keys of the last 100 to 200 ms before the cut have no deadline yet (X8), and get one from
the time of the first restore. The repeat marks all keys as replaced. make_outcome_operations
(src/backup/record_loader.cc) then takes that deadline, which exceeds the cut's time plus the time
to live, for a later use of the key, and leaves the mark.
--control restores once.
"""

import collections
import sys
import threading
import time

from report_support import Request, TandemKVError, report_result
from standby_support import Scenario


def make_purchase(number):
    return (
        Request()
        .set_idempotency_key(f"purchase:{number}")
        .increment_field(f"order:{number}", "count", 1)
    )


with Scenario() as scenario:
    source = scenario.create_cluster("source")
    target = scenario.create_cluster("target")
    backup_path = scenario.directory / "game.backup"
    is_stopped = threading.Event()

    def run_purchases():
        with source.open_client() as client:
            session, number = client.open_session(), 0
            while not is_stopped.wait(0.001):
                session.execute_request(make_purchase(number := number + 1))

    thread = threading.Thread(target=run_purchases, daemon=True)
    thread.start()
    time.sleep(1)
    source.require_command("backup", backup_path)
    is_stopped.set()
    thread.join()

    time.sleep(2)
    target.require_command("restore", backup_path)
    if "--control" not in sys.argv:
        time.sleep(2)
        source_name = scenario.require_command("verify-backup", backup_path).split('"')[1]
        target.require_command(
            "restore", backup_path, "--overwrite", "--source-cluster", source_name
        )

    outcomes = collections.Counter()
    with target.open_client() as client:
        for key in target.export_records("--prefix", "order:"):
            try:
                reply = client.open_session().execute_request(
                    make_purchase(key.removeprefix("order:"))
                )
                outcomes["first result" if reply.is_repeat else "applied again"] += 1
            except TandemKVError as error:
                outcomes[type(error).__name__] += 1
    assert outcomes, "the backup has no purchase"
    report_result(
        set(outcomes) == {"first result"}, f"repeats_of_restored_purchases={dict(outcomes)}"
    )
