"""LINDEX, LRANGE and HKEYS reply as Redis does, for a list within the limit of 65,536 elements.

Steps: fill Redis with an RPUSH list of 40,000 elements of 1 kB, and a hash of 40 fields of 1 MiB.
Run copy_from_redis.py. Read one element, ten elements, and the field names.
Expected: the replies of Redis, which have at most 10 kB; or the script names the keys that it
cannot copy usably.
Got: the script exits with 0. Each read gets "ERR the reply exceeds the limit of 33554432 bytes". No
command of the gateway returns the oldest 7,000 elements or the field names.
--control: elements and values of half that size.
"""


from gateway_support import (
    IS_CONTROL,
    REDIS_PORT,
    RespConnection,
    run_copy_script,
    start_gateway,
    start_redis,
)
from report_support import FaultCluster, report_result

ELEMENT_BYTES, VALUE_BYTES = (500, 1 << 19) if IS_CONTROL else (1000, 1 << 20)
READS = [
    "LINDEX log 0",
    "LRANGE log 0 9",
    "LINDEX log 39999",
    "LRANGE log 39990 39999",
    "HKEYS saves",
]

with FaultCluster(node_count=1, shard_count=2, memory_bytes="2GiB") as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    start_redis(cluster)
    reference, connection = RespConnection(REDIS_PORT), RespConnection()
    reference.run_command(
        ["RPUSH", "log", *(b"%06d" % index + b"x" * ELEMENT_BYTES for index in range(40000))]
    )
    reference.run_pipeline(
        *(["HSET", "saves", f"slot:{index:02}", b"x" * VALUE_BYTES] for index in range(40))
    )
    result = run_copy_script()
    assert "Traceback" not in result.stderr, result.stderr
    differences = {}
    for command in READS:
        actual, expected = connection.run_command(command), reference.run_command(command)
        is_equal = (
            sorted(actual) == sorted(expected)
            if command.startswith("HKEYS")
            else actual == expected
        )
        if not is_equal and f"'{command.split()[1]}'" not in result.stderr:
            differences[command] = repr(actual)[:70]
    report_result(
        not differences,
        f"the copy exited with {result.returncode}; differences from Redis: {differences}",
    )
