"""After `standby unfence`, `standby promote --planned` exits with 0 at an old fenced cut.

Promise: --planned keeps every acknowledged write.
Trigger: the primary is fenced, unfenced, and takes a write. Both archivers are behind, and the
clock of the command is 60 s behind. Part 1 then catches up before part 2.
Cause: wait_until_current (src/archive/standby/standby_promotion.cc) compares the cut's time with
the command's own clock, and prepare_promotion then accepts any last cut that names the role fenced.
--control gives the command a correct clock.
"""

import sys
import time

from report_support import FaultCluster, report_result, wait_until
from standby_support import Scenario, kill_process, require_condition

with Scenario() as scenario, FaultCluster() as clock_faults:
    clock_faults.set_faults("command", clock_offset_seconds=0 if "--control" in sys.argv else -60)
    primary = scenario.create_cluster("primary")
    standby = scenario.create_cluster("standby")
    url = scenario.create_archive()

    def start_archiver(part_number):
        return primary.start_process("archiver", "archive", "run", url, f"--part={part_number}/2")

    archivers = [start_archiver(1), start_archiver(2)]
    scenario.wait_for_new_cut(url)
    standby.start_process("applier", "standby", "follow", url)
    require_condition(standby.get_standby_cut, "the standby's first cut")

    primary.require_command("standby", "fence")
    for archiver in archivers:
        kill_process(archiver)
        time.sleep(4)
    primary.require_command("standby", "unfence")
    primary.require_command("set", "player:7", "sword", "1")

    promotion = standby.start_process("promotion", "standby", "promote", url, "--planned",
                                      environment=clock_faults.make_environment("command"))
    time.sleep(1)
    start_archiver(1)
    wait_until(lambda: promotion.poll() is not None, 8)
    start_archiver(2)
    wait_until(lambda: promotion.poll() is not None, 30)
    print("promotion:", scenario.read_log("promotion").strip().split("\n")[-1])
    has_write = standby.run_command("get", "player:7", "sword").stdout == "1\n"
    report_result(promotion.poll() != 0 or has_write,
                  f"promotion_exit_status={promotion.poll()} standby_has_write={has_write}")
