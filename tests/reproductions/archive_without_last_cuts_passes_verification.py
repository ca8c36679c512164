"""An archive that has lost its last manifests passes `archive verify`, and restores old data.

Promise: exit status 1 at any missing object. docs/archive.md admits the behavior.
Trigger: the newest manifests are missing, as in an interrupted copy, while all segments of the
following 15 s exist.
Cause: `verify` and `--at latest` start from the last manifest, and ignore the segments beyond it.
Right behavior: `verify` fails, or the export fails or has the later writes.
--control deletes nothing.
"""

import signal
import time

from known_support import IS_CONTROL, require_reply
from report_support import Request, report_result
from standby_support import Scenario, kill_process, parse_records

with Scenario() as scenario:
    cluster = scenario.create_cluster("primary", shard_count=2)
    url = scenario.create_archive()
    archiver = cluster.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    manifest_directory = scenario.directory / "archive/manifests"
    early_paths = set(manifest_directory.glob("*/*"))
    with cluster.open_client() as client:
        for index in range(15):
            require_reply(client, Request().set_field(f"player:{index}", "coins", "1"))
            time.sleep(1)
    scenario.wait_for_new_cut(url)
    kill_process(archiver)
    cluster.signal_nodes(signal.SIGKILL)
    late_paths = set() if IS_CONTROL else set(manifest_directory.glob("*/*")) - early_paths
    for path in late_paths:
        path.unlink()
    verification = scenario.run_command("archive", "verify", url)
    print(verification.stdout, verification.stderr)
    result = scenario.run_command("export", "--archive", url, "--at", "latest")
    record_count = len(parse_records(result.stdout))
    report_result(
        record_count == 15 or verification.returncode != 0 or result.returncode != 0,
        f"{len(late_paths)} manifests deleted; verify: exit status {verification.returncode}; "
        f"export: exit status {result.returncode}, {record_count} of 15 records",
    )
