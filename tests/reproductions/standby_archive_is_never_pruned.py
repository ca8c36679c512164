"""The archive of a standby keeps every base and segment, so erased values stay and it grows for
ever.

Promise: after the seven steps of docs/erasure.md no archive has a deleted value. An archive's bases
and log go "within --retention plus twice --base-interval, while its archivers run".
Trigger: `archive run` of a standby, to a URL of its own, as docs/standby.md describes it.
Cause: a standby closes no cut (CB12), so that archive has no manifest. prune_archive
(src/archive/writer/archive_pruning.cc) then deletes nothing, and renew_bases waits for a cut
without end. The archiver still copies the whole log, and takes new bases in each interval.
--control archives only the primary.
"""

import secrets
import subprocess
import sys
import time

from report_support import report_result, wait_until
from standby_support import Scenario, kill_process, require_condition

ARCHIVER_OPTIONS = ("--retention=2s", "--base-interval=2s")
FRAME_MAGIC = b"\x28\xb5\x2f\xfd"


def has_value(path, value):
    frames = path.read_bytes().split(FRAME_MAGIC)[1:] if path.is_file() else []
    return any(
        value.encode()
        in subprocess.run(
            ["zstd", "--decompress", "--stdout"],
            check=False,
            input=FRAME_MAGIC + frame,
            capture_output=True,
        ).stdout
        for frame in frames
    )


with Scenario() as scenario:
    settings = {"shard_count": 2, "client_expiry": "1s", "checkpoint_interval": "1s"}
    primary = scenario.create_cluster("primary", **settings)
    standby = scenario.create_cluster("standby", **settings)
    urls = {"primary": scenario.create_archive("archive-of-primary")}
    primary.start_process("archiver", "archive", "run", urls["primary"])
    scenario.wait_for_new_cut(urls["primary"])
    standby.start_process("applier", "standby", "follow", urls["primary"])
    require_condition(standby.get_standby_cut, "the standby's first cut")
    if "--control" not in sys.argv:
        urls["standby"] = scenario.create_archive("archive-of-standby")
        standby.start_process(
            "standby-archiver", "archive", "run", urls["standby"], *ARCHIVER_OPTIONS
        )

    def wait_for_standby():
        cut_number = scenario.wait_for_new_cut(urls["primary"])
        require_condition(lambda: standby.get_standby_cut() >= cut_number, "the standby")

    email = secrets.token_hex(16)
    primary.require_command("set", "player:7", "email", email)
    wait_for_standby()
    time.sleep(3)

    primary.require_command("delete-record", "player:7")
    deletion_time = time.monotonic()
    wait_for_standby()
    primary.require_command("purge")
    for name, url in urls.items():
        renewal = scenario.start_process(f"renewal-{name}", "archive", "renew", url)
        is_renewed = wait_until(lambda: renewal.poll() is not None, 12)
        kill_process(renewal)
        wait_for_standby()
        pruning = scenario.run_command("archive", "prune", url, "--retention=0s")
        print(
            f"archive of the {name}: is_renewed={is_renewed} "
            f"prune_exit_status={pruning.returncode}",
            pruning.stderr.strip(),
        )
    standby.require_command("purge")

    for process in scenario.processes:
        kill_process(process)
    paths = [
        path for path in scenario.directory.glob("archive-of-*/**/*") if has_value(path, email)
    ]
    base_count = len(list(scenario.directory.glob("archive-of-standby/bases/*/*")))
    report_result(
        not paths,
        f"objects_with_erased_value={len(paths)} bases_of_standby={base_count} "
        f"seconds_since_deletion={time.monotonic() - deletion_time:.0f}",
    )
