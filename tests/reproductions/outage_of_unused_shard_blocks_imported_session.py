"""An imported session fails on healthy shards while a shard that it never used is down.

Promise: a token "continues the causal order in another process" (docs/client-api.md). Release 0.4.0
serves the imported session.
Trigger: another session of the exporting client reads a record of a second shard. After the export,
the nodes with that shard's replicas stop. The player's own shard keeps its majority.
Cause: a token names the shard whose term its client learnt last (ShardRouter::record_served_term),
and no request of the imported session starts until a replica of that shard has answered
(SessionScheduler::verify_required_term).
Right behavior: the imported session reads the player's record, as a new session does.
--control omits the other session's read.
"""

from gateway_support import RespConnection, start_gateway
from known_support import IS_CONTROL, SmallCluster, require_reply
from protocol_support import find_key
from report_support import Client, Request, TandemKVError, report_result

SHARD_COUNT = 8

with SmallCluster(7, replica_count=3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    voters = [set(shard["voters"]) for shard in cluster.get_status()["shards"]]
    player_shard, other_shard = next(
        (first, second) for first in range(SHARD_COUNT) for second in range(SHARD_COUNT)
        if len(voters[first] & voters[second]) <= 1)
    player_key = find_key("player:", player_shard, SHARD_COUNT)
    start_gateway(cluster)
    connection = RespConnection()
    with Client(cluster.config) as exporter, Client(cluster.config) as importer:
        session = exporter.open_session()
        session.execute_request(Request().set_field(player_key, "item", "sword"))
        if not IS_CONTROL:
            require_reply(
                exporter, Request().get_record(find_key("guild:", other_shard, SHARD_COUNT)))
        token = session.export_token()
        cluster.stop_nodes(*voters[other_shard])
        assert require_reply(importer, Request().get_field(player_key, "item")).results[0].value
        try:
            outcome = importer.open_session(token).execute_request(
                Request().get_field(player_key, "item")).results[0].value
        except TandemKVError as error:
            outcome = error
    import_reply = connection.run_command(["SESSION", "IMPORT", token])
    report_result(outcome == b"sword" and import_reply == "OK",
                  f"the player is in shard {player_shard}, and shard {other_shard} is down: the "
                  f"imported session reads {outcome!r}, and SESSION IMPORT gets {import_reply!r}")
