"""A keyed block with a list command gets DUPLICATE when it is repeated on an upgraded gateway.

Promise (docs/gateway.md): a repeat, on any gateway, gets the first reply, even if that was
CONDITIONFAILED. CHANGELOG.md excepts only DEL, HDEL, GETDEL, PERSIST, GETEX PERSIST and APPLY
DELETE, which get DUPLICATE.
Steps: send a purchase with an idempotency key and one more command to a gateway of release 0.2.0,
and repeat the block on a new gateway. Do that with enough coins and with too few.
Expected: both replies are equal.
Got: DUPLICATE after a success, and ERR after CONDITIONFAILED.
--control sends both to the new gateway.
PREVIOUS_RELEASE_DIRECTORY names a built checkout of release 0.2.0.
"""

import os
import subprocess

from gateway_support import GATEWAY_PORT, IS_CONTROL, RespConnection, is_listening, start_gateway
from report_support import FaultCluster, report_result, wait_until

COMMANDS = ["HSET {} item sword", "RPUSH {} sword", "LPUSH {} sword", "LTRIM {} -9 -1",
            "LRANGE {} 0 -1", "LINDEX {} 0", "LLEN {}", "HKEYS {}", "TYPE {}", "UNLINK {}",
            "APPLY PEXPIRE {} 0"]
with FaultCluster(3, 4) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    cluster.child_processes.append(subprocess.Popen(
        [os.environ["PREVIOUS_RELEASE_DIRECTORY"] + "/build/bin/tandemkv", "gateway",
         "--config", cluster.addresses[1], "--port", str(GATEWAY_PORT + 1)],
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    assert wait_until(lambda: is_listening(GATEWAY_PORT + 1), 15)
    upgraded = RespConnection()
    previous = upgraded if IS_CONTROL else RespConnection(GATEWAY_PORT + 1)
    upgraded.run_command("HSET wallet coins 1000")
    differences = []
    for index, command in enumerate(COMMANDS):
        for price in (1, 5000):
            key = f"order:{index}:{price}"
            block = ["MULTI", f"APPLY ID {key} IFATLEAST wallet coins {price}"
                     f" INCREMENT wallet coins -{price}", command.format(key), "EXEC"]
            first, repeat = (gateway.run_pipeline(*block)[-1] for gateway in (previous, upgraded))
            if first != repeat:
                differences.append(key)
                print(f"{command.format(key)}: {first!r}, then {repeat!r}")
    report_result(not differences, f"{len(differences)} of {2 * len(COMMANDS)} repeats differ")
