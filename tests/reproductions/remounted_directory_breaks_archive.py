"""After a remount of its directory, the archive has no restorable cut until the next daily bases.

Promise: an outage of the store causes no gap, since the archivers wait and then catch up from the
nodes' history.
Trigger: the file system of file:///PATH is unmounted for 4 s, and mounted again.
Cause: DirectoryStore::check_root (src/archive/objects/directory_store.cc) accepts any directory, so
the archiver creates the next segments and manifests in the empty mount point. Each success renews
its trust in the numbers (SequenceFollower, LogArchiver::create_segment), so it continues behind
them after the mount. It logs nothing, and `archive status` and the recovery point stay current.
--control makes the path absent for the same time.
"""

import subprocess
import sys
import time

from report_support import Request, enter_network_namespace, report_result, wait_until
from standby_support import Scenario, parse_records, require_condition

is_control = "--control" in sys.argv
enter_network_namespace()
with Scenario() as scenario:
    primary = scenario.create_cluster("primary")
    standby = scenario.create_cluster("standby")
    volume, mount_point = scenario.directory / "volume", scenario.directory / "mount"
    volume.mkdir()
    url = scenario.create_archive("mount")
    subprocess.run(["mount", "--bind", volume, mount_point], check=True)
    primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    standby.start_process("applier", "standby", "follow", f"file://{volume}")
    require_condition(standby.get_standby_cut, "the standby's first cut")

    hidden_mount_point = mount_point.with_name("absent")
    subprocess.run(["umount", "--lazy", mount_point], check=True)
    if is_control:
        mount_point.rename(hidden_mount_point)
    with primary.open_client() as client:
        session = client.open_session()
        for number in range(40):
            session.execute_request(Request().set_field(f"player:{number}", "coins", "1"))
            time.sleep(0.1)
        if is_control:
            hidden_mount_point.rename(mount_point)
        subprocess.run(["mount", "--bind", volume, mount_point], check=True)
        session.execute_request(Request().set_field("player:40", "coins", "1"))

    time.sleep(12)
    cut_number = scenario.wait_for_new_cut(url)
    export = scenario.run_command("export", "--archive", url, "--at", "latest")
    record_count = len(parse_records(export.stdout))
    is_following = wait_until(lambda: standby.get_standby_cut() >= cut_number, 10)
    warning_count = sum("[info]" not in line for line in scenario.read_log("archiver").splitlines())
    print(scenario.require_command("archive", "status", url), end="")
    print("export:", export.stderr.strip().split("\n")[-1])
    print("applier:", scenario.read_log("applier").strip().split("\n")[-1])
    promotion = standby.run_command("standby", "promote", url)
    print("promotion:", (promotion.stderr + promotion.stdout).strip().split("\n")[-1])
    subprocess.run(["umount", "--lazy", mount_point], check=True)
    report_result(export.returncode == 0 and record_count == 41 and is_following,
                  f"restorable_records={record_count}/41 is_standby_following={is_following} "
                  f"archiver_warnings={warning_count}")
