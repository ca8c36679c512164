"""`clock confirm` gives all writes since a small jump of the clock the time of the confirmation.

Promise (docs/changes.md): `time` is the cluster time at which the node logged the write. The manual
admits a late one for a wrong clock.
Trigger: the wall clock of the only node steps forward by 1 s. The node takes a write, and the
operator confirms the clock 10 s later. The write's time is then late by those 10 s.
Cause: TimeCorrections::correct_time returns the end of the range, and does not add the step.
--control confirms the clock before the write.
"""

import datetime
import json
import time

from known_support import IS_CONTROL, SmallCluster, require_reply
from report_support import Client, Request, report_result

with SmallCluster(1, 1, shard_count=1) as cluster:
    cluster.start_cluster()
    cluster.set_faults(1, clock_offset_seconds=1)
    time.sleep(2)
    if IS_CONTROL:
        cluster.require_command("clock", "confirm")
    with Client(cluster.config) as client:
        require_reply(client, Request().set_field("player:1", "coins", "1"))
    write_time = time.time() + 1
    time.sleep(10)
    cluster.require_command("clock", "confirm")
    line = json.loads(cluster.require_command("changes", "--prefix", "player:").splitlines()[0])
    listed_time = datetime.datetime.fromisoformat(line["time"].replace("Z", "+00:00"))
    delay_seconds = listed_time.timestamp() - write_time
    report_result(delay_seconds < 5, f"{delay_seconds=:.1f}")
