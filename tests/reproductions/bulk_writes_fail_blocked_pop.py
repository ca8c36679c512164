"""A blocked pop waits until its key has an element, whatever other clients write, as in Redis.

Steps: a connection of a gateway with 512 MiB sends `BLPOP jobs 0` and then a SET of 4 kB, as a
library does that shares one connection. For up to 40 s, 100 other connections repeat a SET of
1 MiB, and all of those succeed. Then a job is pushed.
Expected: the pop returns the job.
Got: it fails with `TRYAGAIN overloaded`, and its SET with `ABORTED`, to free a few kB of a
pool of 16 MiB that the other connections fill and drain.

--control sends the SET before the BLPOP.
"""

import select
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

WRITER_COUNT = 100
VALUE = b"x" * 2**20
stop_event = threading.Event()


def repeat_writes(index):
    connection = RespConnection(timeout_seconds=60)
    while not stop_event.is_set():
        assert connection.run_command(["SET", f"save:{index}", VALUE]) == "OK"


with FaultCluster(node_count=1, shard_count=4, memory_bytes="2GiB") as cluster:
    cluster.start_cluster()
    start_gateway(cluster, "--memory-bytes", "512MiB", "--timeout-ms", 20000)
    consumer, small_write = RespConnection(), ["SET", "result", VALUE[:4000]]
    if IS_CONTROL:
        assert consumer.run_command(small_write) == "OK"
    consumer.send_commands("BLPOP jobs 0", "PING" if IS_CONTROL else small_write)
    time.sleep(0.5)
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        results = pool.map(repeat_writes, range(WRITER_COUNT))
        select.select([consumer.socket], [], [], 40)
        stop_event.set()
        list(results)
    assert RespConnection().run_command("RPUSH jobs job") == 1
    reply = consumer.read_reply()
    report_result(reply == [b"jobs", b"job"], f"the pop got {reply}")
