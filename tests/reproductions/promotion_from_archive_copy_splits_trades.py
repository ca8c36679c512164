"""A promotion from the archive's copy exits with 0, and serves trades in part.

Promise: the promoted cluster has exactly one cut, with whole transactions. docs/standby.md: "A
standby belongs to one archive, or its copy at another URL."
Trigger: the applier is killed while it catches up, and the archive is lost with the primary. The
promotion uses a copy that has the standby's last reported cut, and not the applier's target.
Cause: apply_logs (src/archive/standby/cell_copying.cc) sends each full batch of 256 KiB with the
old cursor, and stores its target nowhere. find_reachable_manifest refuses only a cursor beyond the
last manifest, so it accepts a cut that precedes effects which the shards already have.
--control kills the applier before it has started to catch up.
"""

import os
import shutil
import signal
import sys
import time

from report_support import Request, report_result
from standby_support import Scenario, kill_process, require_condition

TRADE_COUNT = 400


def get_written_bytes(cluster):
    pid = int((cluster.directory / "node-1/pid").read_text())
    with open(f"/proc/{pid}/io") as counters:
        return int(dict(line.split(": ") for line in counters)["wchar"])


with Scenario() as scenario:
    primary = scenario.create_cluster("primary")
    standby = scenario.create_cluster("standby")
    url = scenario.create_archive()
    with primary.open_client() as client:
        session = client.open_session()
        request = Request()
        for number in range(TRADE_COUNT):
            request.set_field(f"seller:{number}", "sword", "1")
        session.execute_request(request)
        archiver = primary.start_process("archiver", "archive", "run", url)
        scenario.wait_for_new_cut(url)
        applier = standby.start_process("applier", "standby", "follow", url)
        require_condition(standby.get_standby_cut, "the standby's first cut")
        kill_process(applier)

        archiver.send_signal(signal.SIGSTOP)
        shutil.copytree(scenario.directory / "archive", scenario.directory / "copy")
        archiver.send_signal(signal.SIGCONT)
        for number in range(TRADE_COUNT):
            seller, buyer = f"seller:{number}", f"buyer:{number}"
            session.execute_request(
                Request().require_exists(seller, "sword").delete_field(seller, "sword")
                .set_field(buyer, "sword", "1").set_field(buyer, "save", os.urandom(200_000)))
    scenario.wait_for_new_cut(url, timeout_seconds=60)
    primary.signal_nodes(signal.SIGKILL)
    kill_process(archiver)

    if "--control" not in sys.argv:
        start_bytes = get_written_bytes(standby)
        applier = standby.start_process("applier", "standby", "follow", url)
        deadline = time.monotonic() + 20
        while get_written_bytes(standby) < start_bytes + 10**7 and time.monotonic() < deadline:
            time.sleep(0.002)
        kill_process(applier)
    shutil.rmtree(scenario.directory / "archive")
    print("standby:", standby.require_command("standby", "status").strip())

    usage = standby.run_command("standby", "promote", "--help").stdout
    options = ["--primary-is-down"] if "--primary-is-down" in usage else []
    promotion = standby.run_command("standby", "promote", f"file://{scenario.directory}/copy",
                                    *options)
    print("promotion:", (promotion.stderr + promotion.stdout).strip().split("\n")[-1])
    if promotion.returncode != 0:
        assert "beyond the archive" not in promotion.stderr, "the applier was killed too late"
        report_result(True, "the promotion was refused")
    records = standby.export_records()
    owner_counts = [sum("sword" in records.get(f"{role}:{number}", {}).get("fields", {})
                        for role in ("seller", "buyer")) for number in range(TRADE_COUNT)]
    report_result(set(owner_counts) == {1}, f"duplicated_swords={owner_counts.count(2)} "
                  f"lost_swords={owner_counts.count(0)} of {TRADE_COUNT}")
