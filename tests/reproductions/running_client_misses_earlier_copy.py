"""A running client reads older state after the cluster was replaced by an earlier copy.

Promise (docs/client-api.md): the requests of such a client fail with InvalidArgument.
Trigger: slow disks. The client learns of term 2 before that term's first entries commit, and
writes. The copy of term 1 is put back, and its nodes crash during their election for term 2.
What the client learns depends on which replica it asks, so there are up to six attempts.
Cause: omits_logged_term (src/client/rollback_detector.h) needs a ShardInfo with logged_term = 2,
and a client whose requests succeed asks for none.
--control starts the copy with fast disks, so that it has a leader of term 2.
"""

import re
import shutil
import threading
import time

from known_support import IS_CONTROL, SmallCluster, require_reply
from membership_support import copy_directory
from report_support import Client, Request, TandemKVError, report_result


def set_write_delay(delay_us):
    for node_id in cluster.founder_ids:
        cluster.set_faults(node_id, write_delay_us=delay_us)


def restart_cluster(leader_id, change_directory, start_count, delay_us, delay_seconds):
    """For delay_seconds from the first election, all disks but that of leader_id are slow."""
    cluster.terminate_nodes(*cluster.founder_ids)
    for node_id in cluster.founder_ids:
        change_directory(cluster.get_data_directory(node_id), cluster.directory / f"copy-{node_id}")
    for path in cluster.runtime_root.rglob("*.marker"):
        path.unlink()
    for node_id in sorted(cluster.founder_ids, key=lambda node_id: node_id == leader_id):
        if node_id == leader_id:
            set_write_delay(delay_us)
            cluster.set_faults(node_id)
        cluster.start_nodes(node_id)
        cluster.wait_until_listening(node_id, start_count)
    threading.Timer(delay_seconds, set_write_delay, [0]).start()


def put_back_copy(data_directory, copy_path):
    shutil.rmtree(data_directory)
    copy_path.rename(data_directory)


def list_led_terms():
    return sorted(
        int(term)
        for node_id in cluster.founder_ids
        for term in re.findall(r"leads shard 0 in term (\d+)", cluster.read_log(node_id))
    )


def run_attempt():
    """Returns the value that the session reads after the rollback, or the TandemKVError."""
    cluster.start_cluster()
    leader_id = cluster.get_status()["shards"][0]["leader"]
    with Client(cluster.config, default_timeout=20) as client:
        require_reply(client, Request().set_field("player:1", "item", "old"))
        restart_cluster(leader_id, copy_directory, 2, 100000, 2)
        require_reply(client, Request().get_field("player:1", "item"))
        session = client.open_session()
        session.execute_request(Request().set_field("player:1", "item", "new"))
        cluster.require_health()
        restart_cluster(leader_id, put_back_copy, 3, 0 if IS_CONTROL else -1, 3)
        time.sleep(2.5)
        cluster.stop_nodes(*cluster.founder_ids)
        time.sleep(1)
        cluster.start_nodes(*cluster.founder_ids)
        cluster.require_health()
        print("terms with a leader, those of the copy included:", list_led_terms())
        try:
            return session.execute_request(Request().get_field("player:1", "item")).results[0].value
        except TandemKVError as error:
            return error


outcomes = []
while len(outcomes) < (3 if IS_CONTROL else 6) and b"old" not in outcomes:
    with SmallCluster(3, shard_count=1) as cluster:
        outcomes.append(run_attempt())
report_result(
    b"old" not in outcomes,
    "the session had written b'new', and reads "
    f"{[item if isinstance(item, bytes) else type(item).__name__ for item in outcomes]}",
)
