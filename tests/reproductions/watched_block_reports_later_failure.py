"""After WATCH or in a script, APPLY on several shards reports a failure that is not its first.

Promise (docs/gateway.md): APPLY runs its operations in order. docs/client-api.md: a failure is that
of the first failed operation, as on one shard.

Steps, with no other client and no fault: 100 blocks after WATCH each run an APPLY with two false
conditions on two shards, 50 in either order of the shards.
Expected: always `CONDITIONFAILED operation 1`. Got: about half name operation 2.
--control omits WATCH.
"""

import collections

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result
from review_support import find_key

with FaultCluster(3, 3) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connection = RespConnection()
    keys = [find_key("player", shard, 3) for shard in (0, 2)]
    counts = collections.Counter()
    for buyer, seller in [keys, keys[::-1]] * 50:
        reply = connection.run_pipeline(
            "PING" if IS_CONTROL else f"WATCH {buyer}", "MULTI",
            f"APPLY IFATLEAST {buyer} coins 30 IFEXISTS {seller} sword SET {buyer} sword 1",
            "EXEC")[-1]
        assert "CONDITIONFAILED" in reply, reply
        counts[reply.split(": ")[-1]] += 1
    report_result(list(counts) == ["CONDITIONFAILED operation 1"], dict(counts))
