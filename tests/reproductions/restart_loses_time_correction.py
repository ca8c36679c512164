"""`changes --since` omits writes, with exit status 0, after a suspension and a later restart.

Promise: exit status 0 means that no selected write is missing (docs/changes.md).
Trigger: the only node's machine is suspended for 8 s, unseen by its kernel, and NTP steps the wall
clock. The node takes 20 writes. It is restarted by SIGTERM, and the operator runs `clock confirm`.
--confirm-first confirms the clock 10 s before the restart, and --kill restarts by SIGKILL.
Cause: TimeCorrections::list_stored_items stores no doubt that began after the start, and
Worker::run_storage_work stores a correction only with the next write.
--control omits the restart.
"""

import signal
import sys
import time

from known_support import IS_CONTROL, SmallCluster, require_reply
from report_support import Client, Request, report_result

SUSPENSION_SECONDS = 8
IS_CONFIRMED_FIRST = "--confirm-first" in sys.argv


def count_listed_writes():
    output = cluster.require_command("changes", "--prefix", "player:", "--since", since_time)
    return output.count('"changed"')


with SmallCluster(1, 1, shard_count=1) as cluster:
    cluster.start_cluster()
    # The offsets continue the clocks, of which only the wall clock has counted the suspension.
    cluster.set_faults(1, clock_offset_seconds=SUSPENSION_SECONDS)
    time.sleep(1)
    since_time = time.strftime(
        "%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + SUSPENSION_SECONDS - 1)
    )
    with Client(cluster.config) as client:
        for index in range(20):
            require_reply(client, Request().set_field(f"player:{index}", "coins", "1"))
    time.sleep(2)
    if IS_CONFIRMED_FIRST:
        cluster.require_command("clock", "confirm")
        time.sleep(10)
    earlier_count = count_listed_writes()
    if not IS_CONTROL:
        cluster.stop_nodes(
            1, signal_number=signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM
        )
        cluster.start_nodes(1)
        with Client(cluster.config) as client:
            require_reply(client, Request().get_field("player:0", "coins"))
    cluster.require_command("clock", "confirm")
    listed_count = count_listed_writes()
    report_result(
        listed_count == 20, f"of 20 writes, {earlier_count} before and {listed_count} afterwards"
    )
