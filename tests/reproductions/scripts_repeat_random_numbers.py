"""Scripts are the same as in Redis, where math.random continues one sequence in all scripts.

Steps: 16 connections each run 20 scripts that read a key and return math.random(2^30). Redis runs
the same scripts.
Expected: 320 distinct numbers from both. Got: a few dozen from the gateway.

--control uses one connection.
"""

from concurrent.futures import ThreadPoolExecutor

from gateway_support import (
    GATEWAY_PORT, IS_CONTROL, REDIS_PORT, RespConnection, start_gateway, start_redis,
)
from report_support import FaultCluster, report_result

CONNECTION_COUNT = 1 if IS_CONTROL else 16
SCRIPT_COUNT = 320
COMMAND = ["EVAL", "redis.call('get', 'loot') return math.random(2^30)", 0]


def count_distinct_numbers(port):
    def run_scripts(_):
        return RespConnection(port).run_pipeline(*[COMMAND] * (SCRIPT_COUNT // CONNECTION_COUNT))

    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        numbers = sum(pool.map(run_scripts, range(CONNECTION_COUNT)), [])
    assert all(isinstance(number, int) for number in numbers), numbers
    return len(set(numbers))


with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    start_redis(cluster)
    assert count_distinct_numbers(REDIS_PORT) == SCRIPT_COUNT
    count = count_distinct_numbers(GATEWAY_PORT)
    report_result(count >= SCRIPT_COUNT - 1, f"{count} of {SCRIPT_COUNT} numbers were distinct")
