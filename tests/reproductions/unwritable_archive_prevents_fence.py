"""An archiver that can read the promotion, but cannot write, exits, so both clusters serve.

Promise: docs/standby.md (the primary is fenced as soon as an archiver of that URL runs).
Trigger: after a promotion with --primary-is-down, the bucket refuses writes, as at its quota or
after the lost region's write permission was revoked. Then the primary's archiver returns.
Cause: ArchiveCatalog::open_for_cluster fails at its probe, so Archiver::start_threads has no
catalog for fence_after_promotion.
--control accepts the writes.
"""

from outside_support import (BUCKET_URL, IS_CONTROL, Scenario, make_error_reply, report_result,
                             stop_process, wait_until, write_field)

with Scenario() as scenario:
    primary, standby = scenario.start_cluster(), scenario.start_cluster()
    bucket = scenario.start_bucket()

    def run_standby_command(cluster, *arguments):
        return scenario.run_command("standby", *arguments, "--config", cluster.config_path)

    def is_primary_fenced():
        return run_standby_command(primary, "status").stdout == "2 shards: fenced\n"

    archiver = scenario.start_archiver(primary, BUCKET_URL)
    assert scenario.wait_for_new_cuts(BUCKET_URL, 2)
    scenario.start_process("applier.log", "standby", "follow", BUCKET_URL, "--config",
                           standby.config_path)
    assert wait_until(lambda: "following" in run_standby_command(standby, "status").stdout, 40)
    stop_process(archiver)
    run_standby_command(standby, "promote", BUCKET_URL, "--primary-is-down").check_returncode()
    if not IS_CONTROL:
        bucket.intercept_request = lambda request: (
            make_error_reply(403, "AccessDenied") if request.command == "PUT" else None)
    archiver = scenario.start_archiver(primary, BUCKET_URL)
    wait_until(lambda: archiver.poll() is not None or is_primary_fenced(), 60)
    outcomes = [write_field(cluster, "player:7", "sword") for cluster in (primary, standby)]
    report_result(is_primary_fenced(),
                  f"{outcomes=} exit_status={archiver.poll()} {scenario.read_last_log_line()!r}")
