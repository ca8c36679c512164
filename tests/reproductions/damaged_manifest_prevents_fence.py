"""An archiver that starts at a damaged last manifest exits, so both clusters serve.

Promise: STB4, and docs/standby.md (the primary is fenced as soon as an archiver of that URL runs).
Trigger: a promotion with --primary-is-down passes a damaged last manifest, and the primary returns.
Cause: Archiver::start_threads returns the error of find_partitioning before any fence.
--control leaves the manifest intact.
"""

from known_support import IS_CONTROL
from report_support import report_result, wait_until
from standby_support import Scenario, kill_process, require_condition

with Scenario() as scenario:
    primary, standby = (scenario.create_cluster(name, 1, 2) for name in ("primary", "standby"))
    url = scenario.create_archive()
    archiver = primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    applier = standby.start_process("applier", "standby", "follow", url)
    require_condition(standby.get_standby_cut, "the standby's first cut")
    kill_process(applier)
    scenario.wait_for_new_cut(url)
    kill_process(archiver)
    if not IS_CONTROL:
        manifest_path = max(scenario.directory.glob("archive/manifests/*/*"))
        contents = bytearray(manifest_path.read_bytes())
        contents[-5] ^= 1
        manifest_path.write_bytes(contents)
    standby.require_command("standby", "promote", url, "--primary-is-down")
    archiver = primary.start_process("archiver", "archive", "run", url)

    def is_primary_fenced():
        return primary.require_command("standby", "status") == "2 shards: fenced\n"

    wait_until(lambda: archiver.poll() is not None or is_primary_fenced(), 60)
    last_line = scenario.read_log("archiver").splitlines()[-1]
    report_result(is_primary_fenced(), f"exit_status={archiver.poll()} {last_line=}")
