"""copy_from_redis.py is safe to repeat (docs/redis-migration.md).

Steps: a gateway is paused, so a copy through it hangs, and is interrupted with Ctrl-C. The copy is
repeated through a second gateway, and exits with 0. The first gateway then resumes.
Expected: the copied key stays. Got: the first run's DEL arrives late, and deletes it.

--control kills the paused gateway instead of resuming it.
"""

import signal
import subprocess
import time

from gateway_support import (
    GATEWAY_PORT, IS_CONTROL, REDIS_PORT, RespConnection, run_copy_script, start_gateway,
    start_redis)
from report_support import PROJECT_DIRECTORY, FaultCluster, report_result, wait_until

PAUSED_PORT = GATEWAY_PORT + 1


def has_unread_input(port):
    with open("/proc/net/tcp") as table:
        rows = [line.split() for line in table]
    return any(row[1].endswith(f":{port:04X}") and row[3] == "01"
               and int(row[4].split(":")[1], 16) > 0 for row in rows)


with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    paused_gateway = start_gateway(cluster, port=PAUSED_PORT)
    start_redis(cluster)
    assert RespConnection(REDIS_PORT).run_command("HSET player:1 coins 100") == 1
    paused_gateway.send_signal(signal.SIGSTOP)
    first_copy = subprocess.Popen(
        ["/usr/bin/python3", PROJECT_DIRECTORY / "examples/copy_from_redis.py",
         f"redis://127.0.0.1:{REDIS_PORT}", f"redis://127.0.0.1:{PAUSED_PORT}"],
        stderr=subprocess.DEVNULL)
    cluster.child_processes.append(first_copy)
    assert wait_until(lambda: has_unread_input(PAUSED_PORT), 30), "the first copy sent nothing"
    first_copy.send_signal(signal.SIGINT)
    first_copy.wait(10)
    result = run_copy_script()
    assert result.returncode == 0, result.stderr
    connection = RespConnection()
    assert connection.run_command("HGET player:1 coins") == b"100"
    paused_gateway.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    time.sleep(3)
    coins = connection.run_command("HGET player:1 coins")
    report_result(coins == b"100", f"after {result.stdout.strip()!r}, coins is {coins}")
