"""The example server charges an order again if it is repeated after one hour.

Promise: examples/README.md: "If the server crashes, send the same line to another one: it finishes
the purchase, or prints the first reply again." No limit is given there, and the documented default
is 24 hours.

Steps: `ada order 1 sword`. Advance the clocks of all nodes by 3,700 s. Send the same line to
another server.

Expected: the first reply, coins=70 item:sword=1. Got: coins=40 item:sword=2.
--control advances the clocks by 3,000 s.
"""

import subprocess
import sys
import time

from report_support import BUILD_DIRECTORY, FaultCluster, report_result


def run_game_server(lines):
    return subprocess.run(
        [BUILD_DIRECTORY / "bin/game-server", cluster.config],
        input=lines,
        text=True,
        capture_output=True,
        timeout=60,
    ).stdout.splitlines()


with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    first_reply = run_game_server("ada login\nada logout\nada order 1 sword\n")[-1]
    assert first_reply == "ok coins=70 item:sword=1", first_reply
    for node_id in cluster.founder_ids:
        cluster.set_faults(node_id, clock_offset_seconds=3000 if "--control" in sys.argv else 3700)
    time.sleep(5)
    second_reply = run_game_server("ada order 1 sword\n")[-1]
    report_result(second_reply == first_reply, f"first: {first_reply}; repeat: {second_reply}")
