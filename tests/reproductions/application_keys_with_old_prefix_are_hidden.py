"""A scan lists each key, `export` writes each record, and FLUSHALL and `delete-prefix` delete them.
docs/data-model.md lists the reserved prefixes, and `idempotency:v1:` is none of them.

Steps: an application keeps its own key `idempotency:v1:order:77`. Write it through a gateway. Then
run KEYS, DBSIZE, `scan`, `export`, `delete-prefix idempotency:` and FLUSHALL.
Expected: all of them find the key, unless the write was refused.
Got: the write succeeds, and all of them skip the key without an error. An export loses it.

--control uses the key `idempotency:v3:order:77`.
"""

from gateway_support import IS_CONTROL, ErrorReply, RespConnection, start_gateway
from report_support import FaultCluster, report_result

KEY = f"idempotency:v{3 if IS_CONTROL else 1}:order:77"

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    connection = RespConnection()
    reply = connection.run_command(["SET", KEY, "paid"])
    if isinstance(reply, ErrorReply) and "reserved" in reply:
        report_result(True, f"the write was refused: {reply}")
    assert reply == "OK", reply
    has_found_key = {
        "KEYS": connection.run_command("KEYS idempotency:*") == [KEY.encode()],
        "DBSIZE": connection.run_command("DBSIZE") == 1,
        "scan": KEY in cluster.require_command("scan"),
        "export": KEY in cluster.require_command("export"),
    }
    cluster.require_command("delete-prefix", "idempotency:")
    has_found_key["delete-prefix"] = connection.run_command(["GET", KEY]) is None
    replies = connection.run_pipeline(["SET", KEY, "paid"], "FLUSHALL", ["GET", KEY])
    has_found_key["FLUSHALL"] = replies == ["OK", "OK", None]
    commands = [name for name, is_found in has_found_key.items() if not is_found]
    report_result(not commands, f"these commands skipped the key: {commands}")
