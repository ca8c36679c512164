"""After slow replies and a pruning, an archiver deletes a segment that every retained cut needs.

Promise: cuts within --retention stay restorable, also with spares and outages of the store.
Trigger: the first segment that the bases need gets a 503 after 5 s, and its repeat a reply after
8 s. Meanwhile a spare continues, and a pruning deletes the earlier segment.
Cause: check_late_creation takes the first object of a sequence for one that a pruning had deleted,
and exempts only segment 1.
--control omits the pruning.
"""

import time

from outside_support import (BUCKET_URL, IS_CONTROL, Scenario, make_error_reply, report_result,
                             wait_until, write_field)

with Scenario() as scenario:
    cluster = scenario.start_cluster()
    bucket = scenario.start_bucket()
    write_field(cluster, "player:7", "sword")
    events = []

    def delay_second_segment(request):
        if request.command != "PUT" or "/segments/" not in request.key or request.key[-3:] != "002":
            return None
        if request.access_key_id not in events:
            events.append(request.access_key_id)
            time.sleep(5)
            return make_error_reply(503, "SlowDown")
        with bucket.lock:
            reply = bucket.execute_request(request)
        if reply[0] == 200:
            time.sleep(8)
            events.append("replied")
        return reply

    def export_cut():
        return scenario.run_command("export", "--archive", BUCKET_URL, f"--at=cut:{cut}")

    bucket.intercept_request = delay_second_segment
    for name in ("first", "second"):
        scenario.start_archiver(cluster, BUCKET_URL, f"{name}.log", {"AWS_ACCESS_KEY_ID": name})
    assert scenario.wait_for_new_cuts(BUCKET_URL, 2)
    if not IS_CONTROL:
        # Part 1 does the same at its start, and every 10 minutes.
        scenario.run_command("archive", "prune", BUCKET_URL, "--retention=168h").check_returncode()
    cut = scenario.get_last_cut(BUCKET_URL)
    export_cut().check_returncode()
    assert "replied" not in events
    assert wait_until(lambda: "replied" in events, 30)
    assert scenario.wait_for_new_cuts(BUCKET_URL, 5)
    result = export_cut()
    report_result(result.returncode == 0, f"{cut=} {result.stderr.splitlines()[-1:]}")
