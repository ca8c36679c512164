"""A token that an idle client imports and exports again no longer detects an earlier copy.

Promise: "If the cluster was replaced by a copy from before the token, each request gets
[InvalidArgument] or Unavailable, unless the token is eight elections old" (docs/client-api.md).
Trigger: a relay client has had no reply since the cluster was stopped for the copy. It imports a
later token, and exports the session. Then the copy is put back.
Cause: ShardRouter::verify_term keeps the client's served_term if it has one, so the second token
names a term from before the copy.
Right behavior: the read fails.
--control imports the first token.
"""

import shutil

from known_support import IS_CONTROL, SmallCluster, is_error, require_reply
from membership_support import copy_directory
from report_support import Client, Request, TandemKVError, report_result


def restart_cluster(change_directory):
    cluster.terminate_nodes(*cluster.founder_ids)
    for node_id in cluster.founder_ids:
        change_directory(cluster.get_data_directory(node_id), cluster.directory / f"copy-{node_id}")
    for path in cluster.runtime_root.rglob("*.marker"):
        path.unlink()
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_health()


def put_back_copy(data_directory, copy_path):
    shutil.rmtree(data_directory)
    copy_path.rename(data_directory)


with SmallCluster(3, shard_count=1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=30) as relay:
        cluster.require_command("set", "player:1", "item", "old")
        require_reply(relay, Request("causal").get_field("player:1", "item"))
        restart_cluster(copy_directory)
        with Client(cluster.config, default_timeout=30) as client:
            session = client.open_session()
            session.execute_request(Request().set_field("player:1", "item", "new"))
            token = session.export_token()
        if not IS_CONTROL:
            token = relay.open_session(token).export_token()
    restart_cluster(put_back_copy)
    with Client(cluster.config) as client:
        try:
            outcome = client.open_session(token).execute_request(
                Request().get_field("player:1", "item")).results[0].value
        except TandemKVError as error:
            outcome = error
    report_result(is_error(outcome), f"the session had written b'new', and reads {outcome!r}")
