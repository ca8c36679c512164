"""A promotion takes some shards while an applier reloads others, and neither can continue.

Promise: STB2 (a promotion is repeatable), STB1 (`standby follow` can be started at any time).
Trigger: with --reload-after-gap, the first cut after a gap appears during `standby promote`.
Cause: StandbyApplier::advance_shards ends at any shard in the stage Promoting, although no cut can
be chosen once another shard was reloaded. The pauses select one order of the three processes.
--control pauses both appliers, so that none reloads.
"""

import signal

from known_support import IS_CONTROL
from report_support import report_result, wait_until
from standby_support import (SHORT_HISTORY_SETTINGS, Scenario, exceed_history, kill_process,
                             require_condition)

with Scenario() as scenario:
    primary = scenario.create_cluster("primary", 1, 1, **SHORT_HISTORY_SETTINGS)
    standby = scenario.create_cluster("standby", 1, 4)
    url = scenario.create_archive()

    def start_appliers():
        return [standby.start_process(f"applier-{number}", "standby", "follow", url,
                                      f"--part={number}/2", "--reload-after-gap")
                for number in (1, 2)]

    archiver = primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    appliers = start_appliers()
    require_condition(standby.get_standby_cut, "the standby's first cut")
    kill_process(archiver)
    exceed_history(primary)
    for applier in appliers[0 if IS_CONTROL else 1:]:
        applier.send_signal(signal.SIGSTOP)
    promotion = standby.start_process("promotion", "standby", "promote", url)
    require_condition(lambda: "the reply" in scenario.read_log("promotion"), "a fence request")
    promotion.send_signal(signal.SIGSTOP)
    primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    if not IS_CONTROL:
        require_condition(lambda: "load them again" in scenario.read_log("applier-1"), "a reload")
    promotion.send_signal(signal.SIGCONT)
    promotion.wait(90)
    for applier in appliers:
        kill_process(applier)
    start_appliers()
    results = []

    def repeat_promotion():
        results.append(standby.run_command("standby", "promote", url, "--primary-is-down"))
        return results[-1].returncode == 0

    is_promoted = wait_until(repeat_promotion, 90)
    roles = [cluster.require_command("standby", "status") for cluster in (primary, standby)]
    report_result(is_promoted, f"{roles=} error={results[-1].stderr[:200]!r}")
