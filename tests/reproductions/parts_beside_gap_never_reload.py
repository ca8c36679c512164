"""One part of a standby stops before a gap and another follows it, so no cut can be promoted.

Promise: STB1 (it stays promotable at a gap, or is loaded again).
Trigger: the applier of part 2 loads its first cut after a gap.
Cause: StandbyApplier::select_shards_to_reload searches a cut for the shards of its own part only.
--control starts both appliers before the gap.
"""

from known_support import IS_CONTROL
from report_support import report_result, wait_until
from standby_support import (SHORT_HISTORY_SETTINGS, Scenario, exceed_history, kill_process,
                             require_condition)

with Scenario() as scenario:
    primary = scenario.create_cluster("primary", 1, 1, **SHORT_HISTORY_SETTINGS)
    standby = scenario.create_cluster("standby", 1, 4)
    url = scenario.create_archive()

    def load_part(number):
        name = f"applier-{number}"
        standby.start_process(name, "standby", "follow", url, f"--part={number}/2")
        require_condition(lambda: "the standby follows" in scenario.read_log(name), "a load")

    archiver = primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    load_part(1)
    if IS_CONTROL:
        load_part(2)
    kill_process(archiver)
    exceed_history(primary)
    primary.start_process("archiver", "archive", "run", url)
    require_condition(lambda: "a gap" in scenario.read_log("applier-1"), "the gap")
    if not IS_CONTROL:
        load_part(2)
    results = []

    def promote_standby():
        results.append(standby.run_command("standby", "promote", url, "--primary-is-down"))
        return results[-1].returncode == 0

    is_promoted = wait_until(promote_standby, 90)
    last_line = scenario.read_log("applier-1").splitlines()[-1]
    report_result(is_promoted, f"error={results[-1].stderr!r} {last_line=}")
