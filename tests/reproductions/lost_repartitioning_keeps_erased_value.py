"""After the loss of a repartitioning's manifests, an erasure succeeds and keeps the value.

Promise: docs/erasure.md (`archive renew` and a pruning remove deleted values from the archive).
Trigger: the store loses the manifests since `archive repartition`, but not the new segments.
Cause: the archivers continue the former streams, and list_unneeded_segments skips every stream of
a later generation than the bases have.
--control keeps the manifests.
"""

from known_support import IS_CONTROL
from report_support import report_result
from standby_support import Scenario, kill_process

with Scenario() as scenario:
    cluster = scenario.create_cluster("primary", 1, 2)
    url = scenario.create_archive()
    directory = scenario.directory / "archive"

    def start_archiver():
        archiver = cluster.start_process("archiver", "archive", "run", url)
        scenario.wait_for_new_cut(url)
        return archiver

    kill_process(start_archiver())
    earlier_paths = set(directory.glob("manifests/*/*"))
    scenario.require_command("archive", "repartition", url, 1)
    cluster.require_command("set", "player:7", "mail", "secret")
    kill_process(start_archiver())
    for path in set() if IS_CONTROL else set(directory.glob("manifests/*/*")) - earlier_paths:
        path.unlink()
    cluster.require_command("delete-record", "player:7")
    start_archiver()
    scenario.require_command("archive", "renew", url)
    scenario.require_command("archive", "prune", url, "--retention=0s")
    names = [str(path.relative_to(directory)) for path in directory.glob("segments/*/*/*")
             if b"secret" in path.read_bytes()]
    report_result(not names, f"objects with the value: {names}")
