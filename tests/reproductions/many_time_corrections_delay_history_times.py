"""`changes` prints times that are late by half a minute, although all clocks are within 40 ms.

Promise (docs/changes.md): `time` is the cluster time at which the node logged the write, unless
that node was catching up or had a wrong clock.
Trigger: the wall clocks of nodes 1 and 2 are 40 ms ahead and behind. Node 3 is paused for 0.8 s,
60 times. Each pause moves the others' time by 40 ms, and so adds a correction.
Cause: TimeCorrections::add_correction merges the two oldest of 33 corrections, with all the time
between them, and no correction is ever dropped. Every write there gets the end of that range.
--control has equal clocks.
"""

import datetime
import json
import subprocess
import time

from known_support import IS_CONTROL, SmallCluster, require_reply
from report_support import Client, Request, report_result

# fault_shim.c has only whole seconds.
OFFSET_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) {
    const long long ns = time->tv_sec * 1000000000LL + time->tv_nsec + OFFSET_MS * 1000000LL;
    *time = (struct timespec){ns / 1000000000, ns % 1000000000};
  }
  return result;
}
"""

with SmallCluster(3, 3, shard_count=3) as cluster:
    for node_id, offset_ms in {} if IS_CONTROL else {1: 40, 2: -40}.items():
        library = cluster.directory / f"offset-{node_id}.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", f"-DOFFSET_MS={offset_ms}", "-o", library, "-xc", "-"],
            input=OFFSET_SOURCE, text=True, check=True,
        )
        cluster.command_prefixes[node_id] = ["env", f"LD_PRELOAD={library}"]
    cluster.start_cluster()
    write_times = {}
    with Client(cluster.config) as client:
        for index in range(60):
            require_reply(client, Request().set_field(f"player:{index}", "coins", "1"))
            write_times[f"player:{index}"] = time.time()
            cluster.pause_nodes(3, duration_seconds=0.8)
            time.sleep(0.5)
    lines = map(json.loads, cluster.require_command("changes", "--prefix", "player:").splitlines())
    delays = [
        datetime.datetime.fromisoformat(line["time"].replace("Z", "+00:00")).timestamp()
        - write_times[line["key"]]
        for line in lines
        if line["type"] == "changed"
    ]
    report_result(
        max(delays) < 5,
        f"{sum(delay >= 5 for delay in delays)} of {len(delays)} times are late by 5 s or more, "
        f"at most by {max(delays):.1f} s",
    )
