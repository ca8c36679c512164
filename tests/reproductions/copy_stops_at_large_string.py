"""copy_from_redis.py copies strings, and names each key that it cannot copy.

Steps: Redis has 1,000 small strings and four bitmaps, made with SETBIT seen:N 300000000 1 (37.5 MB
each). Run the script twice.
Expected: it names the four bitmaps, copies the 1,000 other keys, and exits with 1.
Got: a ConnectionError traceback at the first bitmap, which it does not name. The keys after it in
SCAN order are not copied, and the repeat stops at the same key.
--control: bitmaps of 12.5 MB, which are above the limit on a value too.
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

SMALL_KEYS = [f"player:{index}" for index in range(1000)]
BITMAP_KEYS = [f"seen:{index}" for index in range(4)]

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    start_redis(cluster)
    RespConnection(REDIS_PORT).run_pipeline(
        *(["SET", key, 1] for key in SMALL_KEYS),
        *(["SETBIT", key, 100_000_000 if IS_CONTROL else 300_000_000, 1] for key in BITMAP_KEYS),
    )
    result = [run_copy_script() for _ in range(2)][-1]
    connection = RespConnection()
    unnamed_keys = [
        key
        for key in SMALL_KEYS + BITMAP_KEYS
        if connection.run_command(["EXISTS", key]) != 1 and f"'{key}'" not in result.stderr
    ]
    report_result(
        not unnamed_keys,
        (
            f"{len(unnamed_keys)} keys are neither copied nor named; exit status "
            f"{result.returncode}; last line: {result.stderr.splitlines()[-1:]}"
        ),
    )
