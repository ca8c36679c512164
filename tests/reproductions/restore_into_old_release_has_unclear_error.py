#!/usr/bin/env python3
"""Against nodes of release 0.2.0, `restore` and `import` fail with `kind=N is unknown`.

Steps: start three nodes of 0.2.0. Run the commands of this build that need a key scan or a
collection. Upgrade one node after the other, and repeat the commands before each.
Expected: each names the old release and changes no record. After the upgrade, all succeed.
Got: `kind=119 is unknown`, or that of another kind after a part of the records was written.
PREVIOUS_RELEASE_DIRECTORY names a built checkout of 0.2.0.
"""

import json
import os
from pathlib import Path

import report_support
from membership_support import MembershipCluster
from report_support import BINARY, report_result

with MembershipCluster(node_count=3, shard_count=6) as cluster:
    report_support.BINARY = Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"]) / "build/bin/tandemkv"
    cluster.start_cluster()
    report_support.BINARY = BINARY
    cluster.write_coins(1)
    backup_path, records_path = cluster.directory / "backup", cluster.directory / "records"
    cluster.require_command("backup", backup_path)
    cluster.write_coins(2)
    records = [{"key": f"wallet:{index}", "fields": {"coins": "3"}} for index in range(40)]
    records.append({"key": "guild", "fields": {"members": {"set": ["ada"]}}})
    records_path.write_text("\n".join(map(json.dumps, records)))
    commands = [("restore", backup_path, "--overwrite"), ("import", records_path),
                ("restore", backup_path, "--prefix=wallet:"), ("delete-prefix", "wallet:")]
    for node_id in (1, 2, 3):
        for command in commands + ([("scan",), ("restore", backup_path)] if node_id == 1 else []):
            result = cluster.run_command(*command)
            coins = cluster.read_coins(timeout_seconds=15)
            if "release 0.2.0" not in result.stderr or coins != {"2": 40}:
                report_result(False, f"{command}: {result.stderr.strip()}; coins: {coins}")
        cluster.terminate_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_health()
    for command in commands:
        cluster.require_command(*command)
    report_result(True, "each command has named the old release")
