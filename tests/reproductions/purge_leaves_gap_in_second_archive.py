"""`purge` deletes the history that the archiver of a second archive has yet to read.

Promise: `purge` waits for the archivers, and fails if they are down.
Trigger: the cluster has two archives, and the archiver of one is down.
Cause: nodes keep the highest index for which any archiver has asked.
--control stops both archivers.
"""

import sys

from report_support import report_result
from standby_support import Scenario, kill_process

with Scenario() as scenario:
    primary = scenario.create_cluster(
        "primary", shard_count=2, client_expiry="1s", checkpoint_interval="1s"
    )
    urls = {name: scenario.create_archive(name) for name in ("local", "remote")}
    archivers = {
        name: primary.start_process(name, "archive", "run", url) for name, url in urls.items()
    }
    for url in urls.values():
        scenario.wait_for_new_cut(url)
    kill_process(archivers["remote"])
    if "--control" in sys.argv:
        kill_process(archivers["local"])
    primary.require_command("set", "player:7", "sword", "1")
    status = primary.run_command("purge").returncode
    primary.start_process("remote", "archive", "run", urls["remote"])
    scenario.wait_for_new_cut(urls["remote"])
    gap_count = scenario.read_log("remote").count("the archive has a gap")
    report_result(gap_count == 0, f"purge exited with {status}, gaps={gap_count}")
