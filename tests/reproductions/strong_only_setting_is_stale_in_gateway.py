"""With strong_only_fields, a causal SET replaces a string without a deadline. Without the setting
it replaces any key.

Steps: config set strong_only_fields=["coins"]. Start a gateway with the unchanged file, and send
CAUSAL SET. Then clear the setting, wait 5 s, and send CAUSAL SET for a string that has a deadline,
three times.
Expected: OK each time.
Got: the new gateway's first CAUSAL SET gets "ERR ... could touch strong-only field". After the
setting is cleared, it keeps answering "ERR a causal command cannot remove an expiry deadline in a
cluster with strong_only_fields".
--control: the setting is never changed.
"""

import time

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    if not IS_CONTROL:
        cluster.require_command("config", "set", 'strong_only_fields=["coins"]')
    start_gateway(cluster)
    connection = RespConnection()
    replies = [connection.run_command("CAUSAL SET position 1")]
    assert connection.run_command("SET position 2 EX 1000") == "OK"
    if not IS_CONTROL:
        cluster.require_command("config", "set", "strong_only_fields=[]")
    time.sleep(5)
    replies += [connection.run_command(["CAUSAL", "SET", "position", value]) for value in (3, 4, 5)]
    report_result(replies == ["OK"] * 4, f"replies {replies}")
