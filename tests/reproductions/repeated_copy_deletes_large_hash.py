"""The copy from Redis is safe to repeat (docs/redis-migration.md).

Steps: copy a hash of 140,000 fields from Redis, and run the copy again.
Expected: both runs exit with 0, and the gateway has the whole hash after each. Got: the second run
exits with 1, and has deleted the hash that the first one copied.

--control uses a hash of 100,000 fields.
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

FIELD_COUNT = 100_000 if IS_CONTROL else 140_000
BATCH_FIELD_COUNT = 1000

with FaultCluster(node_count=1, shard_count=2, memory_bytes="1GiB") as cluster:
    cluster.start_cluster()
    start_gateway(cluster, "--timeout-ms", 20000)
    start_redis(cluster)
    source, target = RespConnection(REDIS_PORT), RespConnection()
    for first_index in range(0, FIELD_COUNT, BATCH_FIELD_COUNT):
        indexes = range(first_index, first_index + BATCH_FIELD_COUNT)
        arguments = [word for index in indexes for word in (f"name:{index}", index)]
        source.run_command(["HSET", "player_ids", *arguments])
    result = run_copy_script()
    assert result.returncode == 0, result.stderr
    assert target.run_command("HLEN player_ids") == FIELD_COUNT
    result = run_copy_script()
    print(result.stdout, result.stderr)
    stored_count = target.run_command("HLEN player_ids")
    report_result(
        result.returncode == 0 and stored_count == FIELD_COUNT,
        f"the repeat exited with {result.returncode}, and left {stored_count} of {FIELD_COUNT} "
        "fields",
    )
