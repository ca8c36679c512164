"""A session token from before a file-level rollback reads older state without an error.

Promise: a token continues its session's causal order.
Trigger: the stopped cluster is replaced by an earlier copy, as in docs/cli.md. A new client
imports the token of a session whose strong write the copy lacks.
Cause: a token has only the cluster id and an epoch (src/client/session_token.h). The copy has the
same id, and adopts the epoch.
Right behavior: the import or the read fails.
--control restarts the cluster on its present files.
"""

import shutil

from known_support import IS_CONTROL, SmallCluster, is_error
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
    if not IS_CONTROL:
        shutil.rmtree(data_directory)
        copy_path.rename(data_directory)


with SmallCluster(3, shard_count=1) as cluster:
    cluster.start_cluster()
    cluster.require_command("set", "player:1", "item", "old")
    restart_cluster(copy_directory)
    with Client(cluster.config) as client:
        session = client.open_session()
        for _ in range(200):
            session.execute_request(Request().set_field("player:1", "item", "new"))
        token = session.export_token()
    restart_cluster(put_back_copy)
    outcomes = {}
    with Client(cluster.config) as client:
        for consistency in ["causal", "strong"]:
            try:
                outcomes[consistency] = client.open_session(token).execute_request(
                    Request(consistency).get_field("player:1", "item")).results[0].value
            except TandemKVError as error:
                outcomes[consistency] = error
    report_result(all(is_error(outcome) or outcome == b"new" for outcome in outcomes.values()),
                  f"the session had written b'new', and reads {outcomes}")
