"""Two appliers of one part undo each other's progress, so the standby never catches up.

Promise (docs/standby.md): `standby follow` can start "on any machine", and "COUNT may change at any
time". By src/archive/standby/standby_applier.h, several processes may have the same part.
Trigger: two appliers meet a backlog of 400 MB, as after an outage of the store.
Cause: apply_logs (src/archive/standby/cell_copying.cc) advances the cut of a cursor only at the end
of the whole backlog, but each batch replaces its nonce. So a batch of one process fails the next of
the other, which starts again at the old cut. StandbyApplier::run_step logs no conflict.
--control starts one applier.
"""

import os
import sys
import time

from report_support import Request, report_result, wait_until
from standby_support import Scenario, kill_process, require_condition

with Scenario() as scenario:
    primary = scenario.create_cluster("primary", node_count=1)
    standby = scenario.create_cluster(
        "standby",
        node_count=1,
        shard_count=40,
        history_bytes="16MiB",
        checkpoint_wal_bytes="128MiB",
    )
    url = scenario.create_archive()
    primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    applier = standby.start_process("applier", "standby", "follow", url)
    require_condition(standby.get_standby_cut, "the standby's first cut")
    kill_process(applier)
    with primary.open_client() as client:
        session = client.open_session()
        for number in range(2000):
            session.execute_request(
                Request().set_field(f"player:{number % 800}", "save", os.urandom(200_000))
            )
    cut_number = scenario.wait_for_new_cut(url)

    start_time = time.monotonic()
    for _ in range(1 if "--control" in sys.argv else 2):
        standby.start_process("applier", "standby", "follow", url)
    has_caught_up = wait_until(lambda: standby.get_standby_cut() >= cut_number, 45)
    report_result(
        has_caught_up,
        f"has_caught_up={has_caught_up} "
        f"seconds={time.monotonic() - start_time:.0f} standby_cut={standby.get_standby_cut()} "
        f"applier_warnings={scenario.read_log('applier').count('[warning]')}",
    )
