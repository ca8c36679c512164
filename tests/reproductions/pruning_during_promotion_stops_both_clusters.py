"""A pruning passes a lagging standby during its promotion, and neither cluster serves again.

Promise: a promotion is repeatable, and `standby follow` loads the archive again behind a pruning.
Trigger: the standby's cut is pruned between the promotion's first check and its choice of a cut.
Cause: the promotion has taken the shards by then, and StandbyApplier::handle_promotion takes them
back only behind a gap. The pause selects that order of the two commands.
--control omits the pruning.
"""

import signal

from known_support import IS_CONTROL
from report_support import report_result, wait_until
from standby_support import Scenario, kill_process, require_condition

with Scenario() as scenario:
    primary = scenario.create_cluster("primary", 1, 1)
    standby = scenario.create_cluster("standby", 1, 2)
    url = scenario.create_archive()
    archiver = primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    applier = standby.start_process("applier", "standby", "follow", url)
    require_condition(standby.get_standby_cut, "the standby's first cut")
    kill_process(applier)
    primary.require_command("set", "player", "coins", "1")
    scenario.wait_for_new_cut(url)
    scenario.require_command("archive", "renew", url)
    archiver.send_signal(signal.SIGSTOP)
    promotion = standby.start_process("promotion", "standby", "promote", url)
    require_condition(lambda: "the reply" in scenario.read_log("promotion"), "a fence request")
    promotion.send_signal(signal.SIGSTOP)
    archiver.send_signal(signal.SIGCONT)
    if not IS_CONTROL:
        scenario.require_command("archive", "prune", url, "--retention=0s")
    promotion.send_signal(signal.SIGCONT)
    promotion.wait(90)
    applier = standby.start_process("applier", "standby", "follow", url, "--reload-after-gap")
    results = []

    def repeat_promotion():
        results.append(standby.run_command("standby", "promote", url, "--primary-is-down"))
        return results[-1].returncode == 0

    is_promoted = wait_until(repeat_promotion, 30)
    roles = [cluster.require_command("standby", "status") for cluster in (primary, standby)]
    report_result(is_promoted,
                  f"{roles=} applier={applier.poll()} error={results[-1].stderr[:300]!r}")
