"""After a loss of segments, a pruning deletes objects that retained, restorable cuts need.

Promise: cuts within --retention stay restorable.
Trigger: the store loses the segments that name the second bases, so the next cuts name the first
ones again, until the third. Then the first retained cut is one that names the second bases.
Cause: prune_archive takes its bounds from the first and the last manifest only.
--control omits the loss.
"""

import re
import threading
import time

from outside_support import (BUCKET_URL, IS_CONTROL, Scenario, make_error_reply, report_result,
                             stop_process, write_field)

with Scenario() as scenario:
    cluster = scenario.start_cluster()
    bucket = scenario.start_bucket()
    write_field(cluster, "player:7", "sword")
    archiver = scenario.start_archiver(cluster, BUCKET_URL)
    assert scenario.wait_for_new_cuts(BUCKET_URL, 2)
    with bucket.lock:
        earlier_names = set(bucket.objects)
    scenario.run_command("archive", "renew", BUCKET_URL).check_returncode()
    assert scenario.wait_for_new_cuts(BUCKET_URL, 2)
    limit_time = time.time()
    assert scenario.wait_for_new_cuts(BUCKET_URL, 4)
    stop_process(archiver)
    with bucket.lock:
        for name in set() if IS_CONTROL else set(bucket.objects) - earlier_names:
            if "/segments/" in name:
                del bucket.objects[name]
    # This stands for the time that large bases take.
    accepts_bases = threading.Event()
    bucket.intercept_request = lambda request: (
        make_error_reply(503, "SlowDown") if request.command == "PUT"
        and "/bases/" in request.key and not accepts_bases.is_set() else None)
    archiver = scenario.start_archiver(cluster, BUCKET_URL)
    assert scenario.wait_for_new_cuts(BUCKET_URL, 5, 60)
    cut = scenario.get_last_cut(BUCKET_URL)
    accepts_bases.set()
    scenario.run_command("archive", "renew", BUCKET_URL).check_returncode()
    stop_process(archiver)

    def export_cut():
        return scenario.run_command("export", "--archive", BUCKET_URL, f"--at=cut:{cut}")

    export_cut().check_returncode()
    retention = f"--retention={round(time.time() - limit_time)}s"
    scenario.run_command("archive", "prune", BUCKET_URL, retention).check_returncode()
    status = scenario.run_command("archive", "status", BUCKET_URL).stdout
    assert int(re.search(r"cut:(\d+)", status)[1]) < cut, status
    result = export_cut()
    report_result(result.returncode == 0, f"{cut=} {result.stderr.splitlines()[-1:]}")
