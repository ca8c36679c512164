"""An `import` whose standard error is a full pipe neither fences nor exits after SIGTERM.

Promise: an interrupted command ends after a fence, or with a warning after 10 s. Release 0.4.0 ends
at the first signal.
Trigger: the reader of the pipe, such as a pager or a log collector, has stopped reading.
Cause: fence_own_requests (src/cli/interruption_fence.cc) prints before it fences, with SIGINT,
SIGTERM and SIGHUP blocked, and without a timeout.
--control leaves the pipe empty.
"""

import fcntl
import os
import subprocess
import time

from known_support import IS_CONTROL, SmallCluster
from report_support import BINARY, report_result, wait_until

with SmallCluster(1, shard_count=1) as cluster:
    cluster.start_cluster()
    read_descriptor, write_descriptor = os.pipe()
    if not IS_CONTROL:
        os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
    command = subprocess.Popen([BINARY, "import", "--config", cluster.config],
                               stdin=subprocess.PIPE, stderr=write_descriptor)
    cluster.child_processes.append(command)
    for _ in range(2):
        time.sleep(3)
        command.terminate()
    has_exited = wait_until(lambda: command.poll() is not None, 20)
    report_result(has_exited, f"exit status 20 s after the second SIGTERM: {command.returncode}")
