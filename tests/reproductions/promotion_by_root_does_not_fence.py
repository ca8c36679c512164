"""With an archive in a directory, `sudo tandemkv standby promote` never fences: two clusters serve.

Promise (docs/standby.md): after `standby promote`, the primary "is fenced as soon as one of its
archivers runs".
Trigger: the archiver runs as a user of its own, as in the Debian package. No other unprivileged
user can read the archive, so the operator runs the promotion as root.
Cause: DirectoryStore::execute_creation (src/archive/objects/directory_store.cc) creates each object
with mode 0600 and each directory with 0700, owned by the caller. The archiver cannot read the
object `promotion`, and fence_after_promotion (src/archive/writer/archiver.cc) repeats that read for
ever.
--control runs the promotion as the archiver's user. The script itself needs root.
"""

import os
import subprocess
import sys

from report_support import BINARY, Request, TandemKVError, report_result, try_request, wait_until
from standby_support import Scenario, require_condition

ARCHIVER_USER_ID = 65534
ARCHIVER_PREFIX = [
    "setpriv",
    f"--reuid={ARCHIVER_USER_ID}",
    f"--regid={ARCHIVER_USER_ID}",
    "--clear-groups",
    BINARY,
]

assert os.geteuid() == 0, "the script needs root, to run the archiver as another user"
with Scenario() as scenario:
    primary = scenario.create_cluster("primary", shard_count=2)
    standby = scenario.create_cluster("standby", shard_count=2)
    url = scenario.create_archive()
    scenario.environment["TMPDIR"] = str(scenario.directory / "temporary")
    os.mkdir(scenario.environment["TMPDIR"])
    for name in ("archive", "temporary"):
        os.chown(scenario.directory / name, ARCHIVER_USER_ID, ARCHIVER_USER_ID)
    for path in (
        scenario.directory,
        primary.directory,
        standby.directory,
        primary.config,
        standby.config,
    ):
        path.chmod(0o755)
    primary.require_command("set", "player:7", "sword", "1")
    program, *options = ARCHIVER_PREFIX
    primary.start_process("archiver", *options, "archive", "run", url, program=program)
    scenario.wait_for_new_cut(url, timeout_seconds=15)
    standby.start_process("applier", *options, "standby", "follow", url, program=program)
    require_condition(standby.get_standby_cut, "the standby's first cut")

    promotion = subprocess.run(
        [
            *(ARCHIVER_PREFIX if "--control" in sys.argv else [BINARY]),
            "standby",
            "promote",
            url,
            "--config",
            standby.config,
        ],
        capture_output=True,
        text=True,
        timeout=60,
    )
    print("promotion:", (promotion.stderr + promotion.stdout).strip().split("\n")[-1])
    wait_until(lambda: "primary" not in primary.require_command("standby", "status"), 20)
    print("archiver:", scenario.read_log("archiver").strip().split("\n")[-1])

    selling_names = []
    for name, cluster in (("primary", primary), ("standby", standby)):
        sale = (
            Request()
            .require_exists("player:7", "sword")
            .delete_field("player:7", "sword")
            .set_field(f"buyer:{name}", "sword", "1")
        )
        with cluster.open_client(timeout_seconds=3) as client:
            if not isinstance(try_request(client, sale), TandemKVError):
                selling_names.append(name)
    report_result(len(selling_names) == 1, f"clusters_that_sold_the_sword={selling_names}")
