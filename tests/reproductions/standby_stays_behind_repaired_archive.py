"""A standby never passes a lost object, although the archiver has taken new bases.

Promise: with --reload-after-gap, `standby follow` loads the last cut behind a gap.
Trigger: the store loses a segment that the standby has yet to apply. With --base, it loses a base
before the standby's first load.
Cause: the manifests after the repair have the same gap_count, and a load keeps its first cut.
--control loses nothing.
"""

import sys

from report_support import report_result, wait_until
from standby_support import Scenario, kill_process, require_condition

with Scenario() as scenario:
    primary = scenario.create_cluster("primary", node_count=1, shard_count=2)
    standby = scenario.create_cluster("standby", node_count=1, shard_count=2)
    url = scenario.create_archive()
    directory = scenario.directory / "archive"
    follow = ("applier", "standby", "follow", url, "--reload-after-gap")
    archiver = primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    if "--base" not in sys.argv:
        applier = standby.start_process(*follow)
        require_condition(standby.get_standby_cut, "the standby")
        kill_process(applier)
        scenario.wait_for_new_cut(url)
    path = max(directory.glob("bases/0/*/index" if "--base" in sys.argv else "segments/*/*/*"))
    scenario.wait_for_new_cut(url)
    kill_process(archiver)
    if "--control" not in sys.argv:
        path.unlink()
    standby.start_process(*follow)
    require_condition(lambda: "--control" in sys.argv or path.name in scenario.read_log("applier"),
                      "the applier")
    primary.start_process("archiver", "archive", "run", url)
    export = ("export", "--archive", url, "--at=latest")
    require_condition(lambda: scenario.run_command(*export).returncode == 0, "new bases")
    cut = scenario.wait_for_new_cut(url)
    report_result(wait_until(lambda: standby.get_standby_cut() >= cut, 30),
                  scenario.read_log("applier").splitlines()[-1])
