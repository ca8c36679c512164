"""With one damaged segment, `standby promote` fences the primary, and can then never finish.

Promise: a promotion is repeatable, and serves a cut. A damaged object makes only the cuts from
there on unusable (docs/archive.md), and a standby that cannot finish must not fence the primary
(prepare_promotion, CB14).
Trigger: one bit changes in the entries of a segment that the standby has yet to apply.
Cause: check_pending_logs (src/archive/standby/cell_copying.cc) reads only the indexes of the
segments. The command then creates the object `promotion`, ends the appliers, and stores the last
cut as final, all before apply_logs reads a block. No option selects the standby's own, intact cut.
--control changes no bit.
"""

import sys
import time

from report_support import report_result
from standby_support import Scenario, kill_process, require_condition

with Scenario() as scenario:
    primary = scenario.create_cluster("primary")
    standby = scenario.create_cluster("standby")
    url = scenario.create_archive()
    primary.require_command("set", "player:7", "sword", "1")
    primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    applier = standby.start_process("applier", "standby", "follow", url)
    require_condition(standby.get_standby_cut, "the standby's first cut")
    kill_process(applier)
    scenario.wait_for_new_cut(url)
    segment_path = max(path for path in (scenario.directory / "archive/segments").rglob("*")
                       if path.is_file())
    scenario.wait_for_new_cut(url)
    if "--control" not in sys.argv:
        contents = bytearray(segment_path.read_bytes())
        contents[-5] ^= 1
        segment_path.chmod(0o600)
        segment_path.write_bytes(contents)
    standby.start_process("applier", "standby", "follow", url)
    time.sleep(2)

    for options in ([], [], ["--drill"]):
        promotion = standby.run_command("standby", "promote", url, *options)
        print("promotion:", *options, (promotion.stderr + promotion.stdout).strip().split("\n")[-1])
        if promotion.returncode == 0:
            break
    time.sleep(3)
    serving_names = []
    for name, cluster in (("primary", primary), ("standby", standby)):
        print(f"{name}:", cluster.require_command("standby", "status").strip())
        if cluster.run_command("get", "player:7", "sword").stdout == "1\n":
            serving_names.append(name)
    report_result(bool(serving_names), f"serving_clusters={serving_names}")
