"""After a reverted archive gets a gap, the standby neither follows nor can be promoted.

Promise: STB1 (it stays promotable at a gap, or is loaded again).
Trigger: the archive's volume returns to a snapshot, and the nodes' history lacks the lost entries.
Cause: StandbyApplier::apply_next_cuts reports a gap only if the cursor equals the cut before it.
With a later cursor it reports no error, so it never reloads, even with --reload-after-gap.
--control keeps the archive, which then has an ordinary gap.
"""

import shutil

from known_support import IS_CONTROL
from report_support import report_result, wait_until
from standby_support import (SHORT_HISTORY_SETTINGS, Scenario, exceed_history, kill_process,
                             require_condition)

with Scenario() as scenario:
    primary = scenario.create_cluster("primary", 1, 1, **SHORT_HISTORY_SETTINGS)
    standby = scenario.create_cluster("standby", 1, 2)
    url = scenario.create_archive()
    archive_path, snapshot_path = scenario.directory / "archive", scenario.directory / "snapshot"
    archiver = primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    kill_process(archiver)
    shutil.copytree(archive_path, snapshot_path)
    archiver = primary.start_process("archiver", "archive", "run", url)
    cut = scenario.get_last_cut(url) + 8
    applier = standby.start_process("applier", "standby", "follow", url)
    require_condition(lambda: standby.get_standby_cut() >= cut, "the standby's first cut")
    kill_process(applier)
    kill_process(archiver)
    cut = scenario.get_last_cut(url)
    exceed_history(primary)
    if not IS_CONTROL:
        shutil.rmtree(archive_path)
        snapshot_path.rename(archive_path)
    primary.start_process("archiver", "archive", "run", url)
    require_condition(lambda: scenario.get_last_cut(url) > cut, "a cut with a higher number")
    standby.start_process("applier", "standby", "follow", url, "--reload-after-gap")
    has_followed = wait_until(lambda: standby.get_standby_cut() > cut, 90)
    result = standby.run_command("standby", "promote", url, "--primary-is-down")
    last_line = scenario.read_log("applier").splitlines()[-1]
    report_result(has_followed and result.returncode == 0,
                  f"{has_followed=} error={result.stderr!r} {last_line=}")
