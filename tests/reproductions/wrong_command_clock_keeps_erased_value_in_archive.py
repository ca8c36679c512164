"""With a clock that is behind, `archive renew` and `archive prune` keep an erased value.

Promise: after an erasure, no archive has the value. docs/erasure.md asks for a correct clock, which
nothing checks.
Trigger: the archiver is down while a value is written and deleted, and returns during
`archive renew`. The clock of the operator's machine is 10 minutes behind.
Cause: renew_bases (src/archive/writer/archive_pruning.cc) waits for a cut after its own clock's
time, so an old cut suffices. The new bases then refer to the segments of the backlog.
--control has a correct clock.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from known_support import IS_CONTROL, SmallCluster, require_reply
from report_support import Client, Request, report_result, wait_until

SECRET = os.urandom(4096)  # Compression leaves it unchanged.

with SmallCluster(3, shard_count=3) as cluster:
    cluster.start_cluster()
    archive_directory = cluster.directory / "archive"
    archive_directory.mkdir()
    url = f"file://{archive_directory}"
    archiver = cluster.spawn_process("archiver", "archive", "run", url)
    assert wait_until(lambda: "(cut:" in cluster.run_command("archive", "status", url).stdout, 40)
    archiver.kill()
    with Client(cluster.config) as client:
        require_reply(client, Request().set_field("player:7", "passport", SECRET))
        require_reply(client, Request().delete_record("player:7"))
    time.sleep(2)
    cluster.set_faults("operator", clock_offset_seconds=0 if IS_CONTROL else -600)
    with ThreadPoolExecutor() as pool:
        renewal = pool.submit(cluster.run_command, "archive", "renew", url, process_name="operator")
        time.sleep(2)
        cluster.spawn_process("archiver", "archive", "run", url)
    cluster.require_command("archive", "prune", url, "--retention", "0s")
    paths = [
        str(path.relative_to(archive_directory))
        for path in archive_directory.rglob("*/*")
        if path.is_file()
        and "incomplete" not in str(path)
        and SECRET[2000:2032] in path.read_bytes()
    ]
    report_result(
        renewal.result().returncode != 0 or not paths,
        f"renew: exit status {renewal.result().returncode}; objects with the erased value: {paths}",
    )
