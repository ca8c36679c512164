"""`standby promote` omits the cuts whose manifests are lost, which `--at latest` restores.

Promise: a promotion serves exactly the last archived cut.
Trigger: the store lacks its last manifests, the standby is behind, and the primary is lost.
Cause: the standby reads only manifests, and not the archive's tail.
--control keeps the manifests.
"""

import signal
import sys

from report_support import report_result
from standby_support import Scenario, kill_process, require_condition

with Scenario() as scenario:
    primary = scenario.create_cluster("primary", node_count=1, shard_count=2)
    standby = scenario.create_cluster("standby", node_count=1, shard_count=2)
    url = scenario.create_archive()
    directory = scenario.directory / "archive"
    primary.require_command("set", "player:7", "coins", "early")
    archiver = primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    applier = standby.start_process("applier", "standby", "follow", url)
    require_condition(standby.get_standby_cut, "the standby")
    kill_process(applier)
    scenario.wait_for_new_cut(url)
    early_paths = set(directory.glob("manifests/*/*"))
    primary.require_command("set", "player:7", "coins", "late")
    scenario.wait_for_new_cut(url)
    scenario.wait_for_new_cut(url)
    kill_process(archiver)
    primary.signal_nodes(signal.SIGKILL)
    if "--control" not in sys.argv:
        for path in set(directory.glob("manifests/*/*")) - early_paths:
            path.unlink()
    expected_records = scenario.export_archive(url, "latest")
    standby.start_process("applier", "standby", "follow", url)
    result = standby.run_command("standby", "promote", url, "--primary-is-down")
    result.check_returncode()
    records = standby.export_records()
    report_result(records == expected_records, f"{records} {result.stderr}")
