"""The loss of the one small object `identity` makes every cut of an archive unreadable.

Promise: cuts within the retention stay restorable. docs/archive.md admits the behavior.
Trigger: `identity` is deleted, as by a bucket rule that expires the oldest objects. The archiver
keeps running, and takes further cuts. Then the cluster is lost.
Cause: only that object has the archive's id, and nothing checks or rewrites it after the start.
--control keeps the object.
"""

import signal
import time

from known_support import IS_CONTROL, require_reply
from report_support import Request, report_result
from standby_support import Scenario, parse_records

with Scenario() as scenario:
    cluster = scenario.create_cluster("primary", shard_count=2)
    url = scenario.create_archive()
    archiver = cluster.start_process("archiver", "archive", "run", url)
    with cluster.open_client() as client:
        for index in range(20):
            require_reply(client, Request().set_field(f"player:{index}", "coins", "1"))
    scenario.wait_for_new_cut(url)
    if not IS_CONTROL:
        (scenario.directory / "archive/identity").unlink()
    time.sleep(10)
    print(
        f"archiver: exit status {archiver.poll()}; "
        f"log: {scenario.read_log('archiver').splitlines()[-2:]}"
    )
    cluster.signal_nodes(signal.SIGKILL)
    result = scenario.run_command("export", "--archive", url, "--at", "latest")
    record_count = len(parse_records(result.stdout))
    report_result(
        record_count == 20,
        f"export: exit status {result.returncode}, {record_count} of 20 "
        f"records; {result.stderr.strip().splitlines()[-1]}",
    )
