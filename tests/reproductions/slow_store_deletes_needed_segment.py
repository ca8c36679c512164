"""After slow replies of the store, an archiver deletes a segment that the later cuts need.

Promise: spares, store outages and `repartition` cause no gap; cuts stay restorable.
Trigger: after `archive repartition`, the first segment gets a 503 after 5 s, and its repeat a reply
after 7 s. A spare continues meanwhile.
Cause: check_late_creation takes the first object of a sequence for one that a pruning had deleted.
--control omits the delay of the 503.
"""

import time

from outside_support import (BUCKET_URL, IS_CONTROL, Scenario, make_error_reply, report_result,
                             stop_process, wait_until, write_field)

with Scenario() as scenario:
    cluster = scenario.start_cluster()
    bucket = scenario.start_bucket()
    archiver = scenario.start_archiver(cluster, BUCKET_URL)
    assert scenario.wait_for_new_cuts(BUCKET_URL, 2)
    stop_process(archiver)
    write_field(cluster, "player:7", "sword")
    scenario.run_command("archive", "repartition", BUCKET_URL, "1").check_returncode()
    events = []

    def delay_first_segment(request):
        if request.command != "PUT" or "/segments/1-" not in request.key or "created" in events:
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

    bucket.intercept_request = delay_first_segment
    scenario.start_archiver(cluster, BUCKET_URL)
    assert wait_until(lambda: "created" in events, 30)
    scenario.start_archiver(cluster, BUCKET_URL, "spare.log")
    assert wait_until(lambda: "replied" in events, 30)
    assert scenario.wait_for_new_cuts(BUCKET_URL, 5)
    result = scenario.run_command("archive", "verify", BUCKET_URL)
    report_result(result.returncode == 0, result.stderr.splitlines()[-1:])
