"""A drain while the archiver is down leaves a gap in the archive.

Promise: killed archivers and moves cause no gap, unless the history is exhausted.
Trigger: `node add` and `node drain` move all replicas of a shard before the archiver returns.
Cause: a new replica starts from a snapshot. The former replicas still have the entries in their
WALs, but HistoryReader needs a live replica, and no move waits for an archiver.
--control leaves the replicas where they are.
"""

import sys

from report_support import report_result
from standby_support import Scenario, kill_process

with Scenario() as scenario:
    primary = scenario.create_cluster("primary", shard_count=2)
    primary.start_further_nodes(4, 5, 6)
    url = scenario.create_archive()
    archiver = primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    kill_process(archiver)
    primary.require_command("set", "player:7", "sword", "1")
    if "--control" not in sys.argv:
        primary.require_command("node", "add", 4, 5, 6)
        primary.require_command("node", "drain", 1, 2, 3)
    primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    gap_count = scenario.read_log("archiver").count("the archive has a gap")
    report_result(gap_count == 0, f"gaps={gap_count}")
