"""After slow replies of the store, an archiver deletes a cut that is within the retention.

Promise: cuts within --retention stay restorable, also with spares and outages of the store.
Trigger: the first manifest gets a 503 after 5 s, and its repeat a reply after 7 s. A spare
continues meanwhile.
Cause: check_late_creation takes the first object of a sequence for one that a pruning had deleted,
and exempts only segment 1.
--control omits the delay of the 503.
"""

import time

from outside_support import (BUCKET_URL, IS_CONTROL, Scenario, make_error_reply, report_result,
                             wait_until)

with Scenario() as scenario:
    cluster = scenario.start_cluster()
    bucket = scenario.start_bucket()
    events = []

    def delay_first_manifest(request):
        if request.command != "PUT" or "/manifests/" not in request.key or "created" in events:
            return None
        if not events:
            events.append("refused")
            time.sleep(0 if IS_CONTROL else 5)
            return make_error_reply(503, "SlowDown")
        with bucket.lock:
            reply = bucket.execute_request(request)
        events.append("created")
        time.sleep(7)
        events.append("replied")
        return reply

    def export_first_cut():
        return scenario.run_command("export", "--archive", BUCKET_URL, "--at=cut:1")

    bucket.intercept_request = delay_first_manifest
    scenario.start_archiver(cluster, BUCKET_URL)
    assert wait_until(lambda: "created" in events, 30)
    scenario.start_archiver(cluster, BUCKET_URL, "spare.log")
    export_first_cut().check_returncode()
    assert wait_until(lambda: "replied" in events, 30)
    assert scenario.wait_for_new_cuts(BUCKET_URL, 5)
    result = export_first_cut()
    report_result(result.returncode == 0, result.stderr.splitlines()[-1:])
