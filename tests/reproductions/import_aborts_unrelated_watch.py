"""An import aborts the watched blocks of keys that it does not write.

Promise: docs/gateway.md (`EXEC` replies null only after a write, a change of the leader, or the use
of 7,168 other records by scripts and `WATCH`).
Trigger: 20,000 other records are imported between `WATCH` and `EXEC`.
Cause: the import reads the version of each record (src/backup/record_loader.cc), and so evicts the
watched one from the leader's table (src/data/record_versions.h).

Expected: the block runs.
--control imports 1,000 records.
"""

import json

from gateway_support import RespConnection, start_gateway
from known_support import IS_CONTROL, SmallCluster
from report_support import report_result

with SmallCluster(1, shard_count=1) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    records_path = cluster.directory / "records"
    records_path.write_text("\n".join(json.dumps({"key": f"item:{number}", "fields": {"a": "1"}})
                                      for number in range(1000 if IS_CONTROL else 20_000)))
    connection = RespConnection()
    replies = connection.run_pipeline(["SET", "coins", "100"], ["WATCH", "coins"])
    assert replies == ["OK", "OK"], replies
    cluster.require_command("import", records_path)
    reply = connection.run_pipeline(["MULTI"], ["INCR", "coins"], ["EXEC"])[-1]
    assert reply in ([101], None), reply
    report_result(reply is not None, f"reply={reply}")
