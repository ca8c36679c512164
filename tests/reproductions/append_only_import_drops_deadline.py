"""Piping an append-only file into a gateway copies the data of Redis, if the file was rewritten
after the last write (docs/redis-migration.md).

Steps: in Redis, increment a rate limiter, give it a time to live of 3 s, and increment it again.
Run BGREWRITEAOF, stop Redis, and import its files after the deadline.
Expected: the limiter is absent, as after Redis has loaded these files.
Got, by the earlier procedure without the rewrite: the passed deadline deletes the key, and the last
increment creates it without a deadline.

--without-rewrite follows that procedure.
"""

import subprocess
import sys
import time

from gateway_support import GATEWAY_PORT, REDIS_PORT, RespConnection, start_gateway, start_redis
from report_support import FaultCluster, report_result, wait_until

IMPORT_COMMAND = ("cat appendonlydir/*.base.aof $(ls -v appendonlydir/*.incr.aof)"
                  f" | redis-cli -p {GATEWAY_PORT} --pipe")


def run_rewrite(connection, command):
    connection.run_command(command)
    assert wait_until(lambda: all(
        line in connection.run_command("INFO persistence")
        for line in (b"aof_rewrite_in_progress:0", b"aof_rewrite_scheduled:0")), 30)


with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    redis_process = start_redis(cluster)
    source = RespConnection(REDIS_PORT)
    assert source.run_command("CONFIG SET aof-use-rdb-preamble no") == "OK"
    run_rewrite(source, "CONFIG SET appendonly yes")
    assert source.run_pipeline("INCR limiter", "EXPIRE limiter 3", "INCR limiter") == [1, 1, 2]
    if "--without-rewrite" not in sys.argv:
        run_rewrite(source, "BGREWRITEAOF")
    redis_process.terminate()
    redis_process.wait()
    time.sleep(3.5)
    subprocess.run(IMPORT_COMMAND, shell=True, cwd=cluster.directory, timeout=60, check=True)
    time_to_live = RespConnection().run_command("TTL limiter")
    report_result(time_to_live == -2, f"TTL replied {time_to_live}; expected -2")
