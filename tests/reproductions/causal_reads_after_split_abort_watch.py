"""After a split, causal reads of other keys make EXEC reply null for an unchanged key.

Promise: GAT23. docs/gateway.md names only a change of leader, and the records that "scripts and
WATCH" use. Release 0.4.0 runs the block.
Trigger: no fault. Between WATCH and EXEC, CAUSAL MGET reads 40,000 other keys of two shards that a
split has separated, and another key is written.
Cause: src/client/validated_read.cc asks for the version of each key, which evicts the watched
record from RecordVersions (src/data/record_versions.h).
--control creates the two shards without a split.
"""

from gateway_support import RespConnection, start_gateway
from known_support import IS_CONTROL, SmallCluster
from report_support import report_result

with SmallCluster(3, shard_count=2 if IS_CONTROL else 1) as cluster:
    cluster.start_cluster()
    if not IS_CONTROL:
        cluster.require_command("shard", "split", "--to", 2)
        cluster.require_health()
    start_gateway(cluster)
    watcher, reader = RespConnection(), RespConnection()
    reader.run_command(["MGET", *range(100)])
    assert watcher.run_command("WATCH {cart}:1") == "OK"
    assert reader.run_command("SET {cart}:2 sword") == "OK"
    for page in range(400):
        keys = [f"player:{page}:{index}" for index in range(100)]
        assert reader.run_command(["CAUSAL", "MGET", *keys]) == [None] * 100
    reply = watcher.run_pipeline("MULTI", "SET {cart}:1 shield", "EXEC")[-1]
    report_result(reply == ["OK"], f"EXEC: {reply!r}")
