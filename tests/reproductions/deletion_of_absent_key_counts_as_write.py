"""EXEC replies null if a watched record was written, and a subscriber gets a record's changes
(docs/gateway.md, docs/changes.md). A command that finds no key changes nothing, as in Redis.

Steps: watch an absent key and subscribe to it. Another connection sends DEL, UNLINK, PERSIST, HDEL
or GETDEL for that key, which replies 0 or null. Then run a block.
Expected: the block runs, as in Redis 7.0, and no change is notified. Got: EXEC replies null, and
the subscriber gets a deletion or a change of the deadline.

--control sends those commands for another key.
"""

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import Client, FaultCluster, report_result

KEY = "other" if IS_CONTROL else "lock"
COMMANDS = [f"DEL {KEY}", f"UNLINK {KEY}", f"PERSIST {KEY}", f"HDEL {KEY} owner", f"GETDEL {KEY}"]

with FaultCluster(node_count=1, shard_count=2) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    watcher, writer = RespConnection(), RespConnection()
    failed_commands = []
    with Client(cluster.config) as client, client.subscribe_key("lock") as subscription:
        subscription.take_notification(20)
        for command in COMMANDS:
            assert watcher.run_command("WATCH lock") == "OK"
            assert not writer.run_command(command)
            reply = watcher.run_pipeline("MULTI", "SET result 1", "EXEC")[-1]
            try:
                changes = [change.kind.name for change in subscription.take_notification(1).changes]
            except TimeoutError:
                changes = []
            print(f"{command}: EXEC replied {reply}, and the subscriber got {changes}")
            if reply != ["OK"] or changes:
                failed_commands.append(command)
    report_result(not failed_commands, f"commands that counted as writes: {failed_commands}")
