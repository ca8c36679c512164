"""A failover applies a gateway write without an idempotency key to a strong-only field.

Promise: after `config set strong_only_fields` has exited with 0, a gateway write without an
idempotency key that can change such a field is always refused.
Trigger: of three replicas, one follower is unreachable during `config set`. A gateway reaches it
again before its peers do. The leader fails silently, and the gateway, which has not yet learnt the
setting, sends HINCRBY on the field. The follower's links to its peers then return.
Expected: the write is refused, and has no effect.
Cause: the gateway relies on the nodes to test settings_version_bound. The follower has the old
settings, so its witness accepts the request, and Witness::record_request
(src/shard/recovery/witness.cc) erases the bound. One copy is the replay threshold of three replicas
(two of five). Replay::must_execute (src/shard/recovery/replay.cc) tests no settings, although the
winner's majority has the new ones.
--control runs `config set` before the same faults.
"""

import signal
import time

from partition_support import RoutedCluster  # Restarts the script in private namespaces.

from gateway_support import ErrorReply, RespConnection, start_gateway
from protocol_support import IS_CONTROL, find_key, get_leaders
from report_support import Client, Request, report_result, wait_until

SHARD_COUNT = 3
TRIAL_COUNT = 2


def run_trial(cluster, trial):
    """Returns True if the write took effect."""
    key, field = find_key(f"player-{trial}", 0, SHARD_COUNT), f"coins{trial}"
    # A leadership that returns during the trial would end the gateway's use of the witnesses.
    assert wait_until(lambda: len(set(get_leaders(cluster)[:SHARD_COUNT])) == SHARD_COUNT, 40)
    connection = RespConnection()
    for _ in range(3):  # The gateway learns the present settings, and connects to all replicas.
        connection.run_command(["HINCRBY", key, "visits", 1])
        time.sleep(0.1)
    leader_id = get_leaders(cluster)[0]
    follower_id, other_id = (node for node in cluster.founder_ids if node != leader_id)

    def set_strong_only_field():
        cluster.require_command("config", "set", f'strong_only_fields=["{field}"]')

    if IS_CONTROL:
        set_strong_only_field()
    cluster.network.partition_nodes([follower_id], [leader_id, other_id])
    # The command would fail if it reached a node without the change.
    cluster.nodes[follower_id].send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    if not IS_CONTROL:
        set_strong_only_field()
    cluster.nodes[follower_id].send_signal(signal.SIGCONT)
    time.sleep(1.5)
    cluster.nodes[leader_id].send_signal(signal.SIGSTOP)
    connection.send_commands(["HINCRBY", key, field, 100])
    time.sleep(0.1)
    cluster.stop_nodes(leader_id)
    cluster.network.heal_links()
    reply = connection.read_reply()
    cluster.start_nodes(leader_id)
    cluster.require_health()
    with Client(cluster.config, default_timeout=10) as client:
        read = Request().get_field(key, field)
        coins = client.open_session().execute_request(read).results[0].get_integer()
    later_reply = RespConnection().run_command(["HINCRBY", key, field, 1])
    assert isinstance(later_reply, ErrorReply), f"a later write got {later_reply!r}"
    print(f"HINCRBY got {reply!r:.90}; then {field}={coins}")
    return coins is not None


with RoutedCluster(3, 3, shard_count=SHARD_COUNT, is_on_tmpfs=True) as cluster:
    cluster.start_cluster()
    start_gateway(cluster, "--timeout-ms", 10000)
    applied_count = sum(run_trial(cluster, trial) for trial in range(TRIAL_COUNT))
    report_result(
        applied_count == 0,
        f"{applied_count} of {TRIAL_COUNT} writes without a key changed a strong-only field",
    )
