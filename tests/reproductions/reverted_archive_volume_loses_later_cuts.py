"""After the archive's volume returns to an earlier snapshot, no later cut is restorable, silently.

Promise: a gap is logged, a new base follows, and the archive continues. The objects that the volume
has lost are outside any promise; the cuts that the archiver writes afterwards are not.
Trigger: the archive's directory is replaced by its own copy from 5 s earlier while the archiver
runs, as after a failover of asynchronously replicated storage. It keeps its `identity`.
Cause: LogArchiver::create_segment (src/archive/writer/log_archiver.cc) and
SequenceFollower::create_next_object (src/archive/catalog/sequence_follower.h) test the predecessor
only after 10 s without a success, so they continue behind the lost objects.
Right behavior: the last cut has the later writes, or the archiver exits with an error.
--control replaces the directory by a current copy. --restart restarts the archiver 3 s afterwards.
"""

import re
import signal
import subprocess
import sys
import time
import urllib.request

from public_support import IS_CONTROL, OffsetCluster
from report_support import BASE_PORT, report_result

METRICS_ADDRESS = f"127.0.0.1:{BASE_PORT + 150}"

with OffsetCluster() as cluster:
    cluster.start_cluster()
    url = cluster.create_archive_url()
    archive_directory, snapshot_directory = (
        cluster.directory / "archive",
        cluster.directory / "snapshot",
    )

    def start_archiver():
        return cluster.spawn_process(
            "archiver", "archive", "run", url, "--metrics-address", METRICS_ADDRESS
        )

    def add_coins(duration_seconds):
        for _ in range(duration_seconds * 2):
            cluster.require_command("increment", "player:1", "coins", 1)
            time.sleep(0.5)

    def pause_archiver():
        archiver.send_signal(signal.SIGSTOP)
        time.sleep(0.1)

    archiver = start_archiver()
    assert cluster.wait_for_cuts(url)
    add_coins(2)
    # The pauses make the snapshot and the replacement atomic.
    pause_archiver()
    subprocess.run(["cp", "-a", archive_directory, snapshot_directory], check=True)
    if not IS_CONTROL:
        archiver.send_signal(signal.SIGCONT)
        add_coins(5)
        pause_archiver()
    archive_directory.rename(cluster.directory / "former-archive")
    snapshot_directory.rename(archive_directory)
    archiver.send_signal(signal.SIGCONT)
    if "--restart" in sys.argv:
        add_coins(3)
        archiver.kill()
        archiver.wait()
        archiver = start_archiver()
    add_coins(15)
    time.sleep(4)
    if archiver.poll():
        report_result(True, f"the archiver exited: {cluster.read_log('archiver')[-200:]}")
    page = urllib.request.urlopen(f"http://{METRICS_ADDRESS}/metrics").read().decode()
    metrics = dict(
        re.findall(
            r"^tandemkv_archive_(recovery_point_seconds|errors_total|gaps_total) (\S+)", page, re.M
        )
    )
    warning_count = len(re.findall(r"warn|error", cluster.read_log("archiver")))
    result = cluster.run_program("export", "--archive", url, "--at", "latest")
    print("export --at latest:", result.stdout.strip(), result.stderr.strip().splitlines()[-1:])
    report_result(
        result.stdout == cluster.require_command("export") + "\n",
        f"export_exit_status={result.returncode} {metrics} warning_count={warning_count}",
    )
