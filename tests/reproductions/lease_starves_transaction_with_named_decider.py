"""A transaction that names its lower shard as the decider never passes a lease.

Promise (docs/gateway.md, Leases): no request waits for a lease for more than half of its timeout.
Steps: a script of 0.9 s meets one write, so its second attempt leases the record for 3.6 s. Its
gateway is killed during that attempt. A native client then increments that record and one on a
higher shard, with the default timeout of 2 s and the leased record as its decider.
Expected: success after about 1 s.
Got: `conflict`. Each attempt of the decider waits for 50 ms or so, and none shortens the lease.
--control names no decider.
"""

import time

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from protocol_support import execute_request, find_key
from report_support import Client, FaultCluster, Request, count_outcomes, report_result

SHARD_COUNT = 3
SCRIPT = """local function get_time() local t = redis.call('TIME') return t[1] + t[2] / 1e6 end
            local value, deadline = redis.call('HGET', KEYS[1], 'coins'), get_time() + 0.9
            while get_time() < deadline do end
            return redis.call('HSET', KEYS[1], 'report', 1)"""
leased_key, other_key = (find_key("record", shard, SHARD_COUNT) for shard in range(2))
write = Request(timeout=10).increment_field(leased_key, "coins", 1)
trade = Request() if IS_CONTROL else Request(decider=leased_key)
trade.increment_field(leased_key, "coins", 1).increment_field(other_key, "coins", -1)

with FaultCluster(node_count=3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    outcomes = []
    with Client(cluster.config) as client:
        session = client.open_session()
        for _ in range(3):
            gateway = start_gateway(cluster)
            connection = RespConnection()
            assert connection.run_command(["EVAL", "return 1", 0]) == 1
            connection.send_commands(["EVAL", SCRIPT, 1, leased_key])
            time.sleep(0.3)
            session.execute_request(write)
            time.sleep(1.15)
            gateway.kill()
            gateway.wait()
            outcomes.append(execute_request(session, trade))
            session.execute_request(write)
    counts = count_outcomes(outcomes)
    report_result(counts == {"ok": 3}, f"outcomes: {counts}")
