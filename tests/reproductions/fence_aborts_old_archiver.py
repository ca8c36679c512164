"""A switchover fences the primary, an archiver of 0.4.0 aborts, and neither cluster serves.

Promise: old archivers work until their upgrade; a switchover stops service for a few seconds.
Trigger: `standby promote --planned` while part 1 runs this release, and part 2 runs 0.4.0.
Cause: the reply of one new archiver suffices for the fence, whose label in each later Cut entry
0.4.0 cannot decode. So no cut follows the fence, and the command waits without a timeout.
PREVIOUS_RELEASE_DIRECTORY names a built checkout of 0.4.0. --control upgrades both parts.
"""

import os
from pathlib import Path

from known_support import IS_CONTROL, is_error, try_execute
from report_support import BINARY, Request, report_result, wait_until
from standby_support import Scenario, require_condition

OLD_BINARY = Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"]) / "build/bin/tandemkv"


def is_serving(cluster):
    with cluster.open_client(timeout_seconds=3) as client:
        return not is_error(try_execute(client, Request().get_field("player", "coins")))


with Scenario() as scenario:
    primary = scenario.create_cluster("primary", 1, 2)
    standby = scenario.create_cluster("standby", 1, 2)
    url = scenario.create_archive()
    archivers = [
        primary.start_process(f"archiver-{number}", "archive", "run", url, f"--part={number}/2",
                              program=program)
        for number, program in ((1, BINARY), (2, BINARY if IS_CONTROL else OLD_BINARY))]
    scenario.wait_for_new_cut(url)
    standby.start_process("applier", "standby", "follow", url)
    require_condition(standby.get_standby_cut, "the standby's first cut")
    assert archivers[1].poll() is None, scenario.read_log("archiver-2")
    promotion = standby.start_process("promotion", "standby", "promote", url, "--planned")
    wait_until(lambda: promotion.poll() is not None, 40)
    serving_count = sum(map(is_serving, (primary, standby)))
    report_result(serving_count == 1,
                  f"{serving_count=} promotion={promotion.poll()} archiver={archivers[1].poll()} "
                  f"log={scenario.read_log('archiver-2')[-200:]!r}")
