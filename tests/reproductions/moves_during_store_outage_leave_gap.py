"""A drain during a short outage of the archive leaves a gap, which ends the standby for good.

Promise: store outages and moves cause no gap, unless the history is exhausted. docs/archive.md
sizes the longest outage by history_bytes alone.
Trigger: the archive's directory is unavailable for about 10 s, while `node add` and `node drain`
move all replicas of a shard. The drained nodes keep running, far below history_bytes.
Cause: a new replica starts from a snapshot, without earlier entries. The former replicas still have
them in their WALs, but ChangeFeed::make_queries (src/cluster/change_feed.cc) asks only the present
placement, and HistoryReader::add_query (src/worker/history_reader.cc) needs a live replica. No move
waits for an archiver.
--control moves them before the outage.
"""

import sys
import time

from report_support import report_result, wait_until
from standby_support import Scenario, require_condition

is_control = "--control" in sys.argv
with Scenario() as scenario:
    primary = scenario.create_cluster("primary", shard_count=2)
    standby = scenario.create_cluster("standby", shard_count=2)
    primary.start_further_nodes(4, 5, 6)
    url = scenario.create_archive()
    primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    standby.start_process("applier", "standby", "follow", url)
    require_condition(standby.get_standby_cut, "the standby's first cut")

    def move_replicas():
        primary.require_command("node", "add", 4, 5, 6)
        primary.require_command("node", "drain", 1, 2, 3)

    if is_control:
        move_replicas()
    (scenario.directory / "archive").rename(scenario.directory / "absent")
    start_time = time.monotonic()
    time.sleep(3)
    primary.require_command("set", "player:7", "sword", "1")
    if not is_control:
        move_replicas()
    time.sleep(max(0, start_time + 10 - time.monotonic()))
    (scenario.directory / "absent").rename(scenario.directory / "archive")
    outage_seconds = time.monotonic() - start_time

    cut_number = scenario.wait_for_new_cut(url)
    is_following = wait_until(lambda: standby.get_standby_cut() >= cut_number, 10)
    gap_count = scenario.read_log("archiver").count("the archive has a gap")
    print("applier:", scenario.read_log("applier").strip().split("\n")[-1])
    report_result(gap_count == 0 and is_following, f"outage_seconds={outage_seconds:.0f} "
                  f"gaps={gap_count} is_standby_following={is_following}")
