"""After the deletion of a large leaderboard, the first score of the next season is stored at once.

Steps: add 2,000,000 members to a sorted set on three nodes of 2 GiB, delete it, and add a score.
Expected: that succeeds within 1 s. Got: it waits for the deletion's last step, or gets TRYAGAIN.
--control leaves out the deletion.
"""

import time

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

BATCH_SIZE = 2000

with FaultCluster(node_count=3, memory_bytes="2GiB") as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connection = RespConnection()
    for first_index in range(0, 2_000_000, BATCH_SIZE):
        members = " ".join(f"{index // 3} player:{index:024}"
                           for index in range(first_index, first_index + BATCH_SIZE))
        assert connection.run_command(f"ZADD board {members}") == BATCH_SIZE
    time.sleep(10)
    assert connection.run_command("EXISTS board" if IS_CONTROL else "DEL board") == 1
    start_time = time.monotonic()
    reply = connection.run_command("ZADD board 1 newcomer")
    elapsed_seconds = time.monotonic() - start_time
    report_result(reply == 1 and elapsed_seconds < 1, f"{reply!r} after {elapsed_seconds:.1f} s")
