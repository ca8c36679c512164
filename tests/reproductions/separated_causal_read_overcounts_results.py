"""After a split, an idle gateway refuses a causal read of 1.6 MB as overloaded.

Promise: GAT4 and GAT15; the memory for partial results has 32 MiB. Release 0.4.0 answers it.
Trigger: no fault. CAUSAL APPLY reads 800 records of four shards that splits have separated. The
first eight values have 200 KB.
Cause: plan_validated_reads gives each version condition the operation index 0, so
reserve_part_results (src/client/request_plan.cc) counts the first result once for each key.
--control creates the four shards without a split.
"""

from gateway_support import ErrorReply, RespConnection, start_gateway
from known_support import IS_CONTROL, SmallCluster
from report_support import report_result

KEYS = [f"player:{index}" for index in range(800)]

with SmallCluster(3, shard_count=4 if IS_CONTROL else 1) as cluster:
    cluster.start_cluster()
    if not IS_CONTROL:
        cluster.require_command("shard", "split", "--to", 4)
        cluster.require_health()
    start_gateway(cluster, "--memory-bytes", "512MiB", "--timeout-ms", 20000)
    connection, errors = RespConnection(), []
    connection.run_command(["MGET", *KEYS])
    for key in KEYS[:8]:
        assert connection.run_command(["HSET", key, "save", b"x" * 200000]) == 1
    # The first key varies, since the count needs its result before that of the last two shards.
    for first_index in range(8):
        words = [word for key in KEYS[first_index:] + KEYS[:first_index]
                 for word in ("GET", key, "save")]
        if isinstance(reply := connection.run_command(["CAUSAL", "APPLY", *words]), ErrorReply):
            errors.append(reply)
    report_result(not errors, f"{len(errors)} of 8 reads failed: {errors[:1]}")
