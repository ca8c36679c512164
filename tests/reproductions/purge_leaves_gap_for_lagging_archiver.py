"""`purge` deletes entries that a lagging archiver has yet to read.

Promise: `purge` waits for the archivers, and leaves no gap.
Trigger: the archiver is repeatedly paused for 4 s, while a client writes.
Cause: the command compares the archivers' indexes once, and the nodes then delete later entries.
--control does not pause the archiver.
"""

import os
import signal
import sys
import threading
import time

from report_support import Request, report_result, try_request
from standby_support import Scenario

with Scenario() as scenario:
    primary = scenario.create_cluster("primary", client_expiry="1s", checkpoint_interval="1s")
    url = scenario.create_archive()
    archiver = primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    client = primary.open_client()

    def write_records():
        while purge.poll() is None:
            try_request(client, Request().set_field(os.urandom(1).hex(), "name", os.urandom(2000)))
            time.sleep(0.002)

    purge = primary.start_process("purge", "purge")
    writer = threading.Thread(target=write_records)
    writer.start()
    while purge.poll() is None and "--control" not in sys.argv:
        archiver.send_signal(signal.SIGSTOP)
        time.sleep(4)
        archiver.send_signal(signal.SIGCONT)
        time.sleep(0.4)
    status = purge.wait(90)
    writer.join()
    scenario.wait_for_new_cut(url)
    gap_count = scenario.read_log("archiver").count("the archive has a gap")
    report_result(gap_count == 0, f"purge exited with {status}, gaps={gap_count}")
