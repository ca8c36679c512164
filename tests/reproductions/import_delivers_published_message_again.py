"""`import` and `restore --overwrite` deliver an old PUBLISH to the subscribers again.

Promise (docs/gateway.md): a write with an idempotency key takes effect once, and PUBLISH is such a
write. A subscriber gets the messages that are published after its SUBSCRIBE, in their order.
Steps: publish "first" with an idempotency key, then `export` and `backup`. Publish "second". Let a
client subscribe, `import` the export, `restore --overwrite` the backup, and publish "last". The
commands run 11 s after "first", whose record has then expired.
Expected: the subscriber gets only "last".
Got: "first", "first", "last". The record in which the gateway stores a message is in both files.
--control exports and backs up before the first PUBLISH.
"""

import time

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result

with FaultCluster(3, 4) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    publisher = RespConnection()

    def publish_message(text):
        assert isinstance(publisher.run_command(f"APPLY ID {text} PUBLISH events {text}"), int)

    cluster.require_command("set", "player:1", "coins", 100)
    if not IS_CONTROL:
        publish_message("first")
    cluster.require_command("export", cluster.directory / "export.jsonl")
    cluster.require_command("backup", cluster.directory / "game.backup")
    if IS_CONTROL:
        publish_message("first")
    publish_message("second")
    time.sleep(11)
    subscriber = RespConnection()
    subscriber.run_command("SUBSCRIBE events")
    cluster.require_command("import", cluster.directory / "export.jsonl")
    cluster.require_command("restore", "--overwrite", cluster.directory / "game.backup")
    publish_message("last")
    messages = []
    while b"last" not in messages:
        messages.append(subscriber.read_reply()[2])
    report_result(messages == [b"last"], f"the subscriber got {messages}")
