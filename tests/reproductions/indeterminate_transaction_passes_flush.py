"""A transaction that got INDETERMINATE takes effect after SESSION FLUSH has returned.

Promise: after SESSION FLUSH or fence_shards, no earlier INDETERMINATE write can still take effect.
Trigger: a gateway has just seen conflicts on two records of different shards, so a payment between
them leads with one queued prepare (T12). The payment has an idempotency key with the tag of its
first record. The link to that record's leader delays the request by 300 ms, and the replies until
after the gateway's timeout of 400 ms. The client gets INDETERMINATE, and sends SESSION FLUSH and a
read to another gateway.
Expected: SESSION FLUSH fails, or the value does not change after that read.
Cause: decide_attempt reports Indeterminate while the second part is Unsent (I7). When the
cancellation returns the yes vote, advance_attempt in src/client/transaction_coordinator.cc calls
send_next_parts. That prepare has the present fence_bound, so it passes the fence.
--control causes no conflicts before the payment, so both prepares are sent before the timeout.
"""

import socket
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from gateway_support import GATEWAY_PORT, IS_CONTROL, ErrorReply, RespConnection, start_gateway
from protocol_support import NodeProxy, find_key, get_leaders
from report_support import BASE_PORT, FaultCluster, report_result

TRIAL_COUNT = 6


class DelayingProxy(NodeProxy):
    """Replies wait while the event forwards_replies is clear."""

    def __init__(self, listen_port, target_port):
        self.forwards_replies = threading.Event()
        self.forwards_replies.set()
        super().__init__(listen_port, target_port)

    def copy_bytes(self, source, destination, flag_name):
        is_request = flag_name == "discards_requests"
        try:
            while data := source.recv(1 << 16):
                (self.forwards_requests if is_request else self.forwards_replies).wait()
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def make_payment(payer, payee):
    return [
        "MULTI",
        ["APPLY", "ID", f"{{{payer}}}:{uuid.uuid4()}"],
        ["HINCRBY", payer, "coins", -1],
        ["HINCRBY", payee, "coins", 1],
        "EXEC",
    ]


def cause_conflicts(payer, payee):
    def repeat_payments(_):
        connection = RespConnection()
        for _ in range(30):
            connection.run_pipeline(*make_payment(payer, payee))
        connection.close()

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(repeat_payments, range(16)))


def run_trial(cluster, proxies, trial):
    """Returns True if the payment took effect after the flush, or None if it succeeded."""
    payer, payee = find_key(f"bank{trial}", 0, 3), find_key(f"treasury{trial}", 1, 3)
    other_player = find_key("player", 1, 3)
    proxy = proxies[get_leaders(cluster)[0]]
    connection, other_connection = RespConnection(), RespConnection()
    observer = RespConnection(GATEWAY_PORT + 1)
    assert isinstance(connection.run_pipeline(*make_payment(payer, payee))[-1], list)
    if not IS_CONTROL:
        cause_conflicts(payer, payee)
    time.sleep(0.05)
    initial_coins = observer.run_command(["HGET", payee, "coins"])
    proxy.forwards_requests.clear()
    proxy.forwards_replies.clear()
    # The gateway withholds an error for 250 ms, so the prepare's lock is then 350 ms old.
    timer = threading.Timer(0.3, proxy.forwards_requests.set)
    timer.start()
    reply = connection.run_pipeline(*make_payment(payer, payee))[-1]
    timer.join()
    flush_reply = observer.run_command("SESSION FLUSH")
    coins_after_flush = observer.run_command(["HGET", payee, "coins"])
    other_connection.run_command(["HGET", other_player, "name"])  # Any traffic on that shard.
    proxy.forwards_replies.set()
    time.sleep(1.5)
    final_coins = observer.run_command(["HGET", payee, "coins"])
    print(
        f"trial {trial}: {str(reply)[:13]}, SESSION FLUSH {flush_reply}; coins before, after the "
        f"flush and 1.5 s later: {initial_coins}, {coins_after_flush}, {final_coins}"
    )
    if not isinstance(reply, ErrorReply):
        return None
    return (
        flush_reply == "OK"
        and isinstance(coins_after_flush, bytes)
        and isinstance(final_coins, bytes)
        and final_coins != coins_after_flush
    )


with FaultCluster(node_count=3, shard_count=3, is_on_tmpfs=True, datagram_clients=False) as cluster:
    cluster.start_cluster()
    start_gateway(cluster, port=GATEWAY_PORT + 1)
    direct_config, config_text = cluster.config, cluster.config.read_text()
    proxies = {}
    for node_id in cluster.founder_ids:
        proxies[node_id] = DelayingProxy(BASE_PORT + 70 + node_id, BASE_PORT + node_id)
        config_text = config_text.replace(
            f':{BASE_PORT + node_id}"', f':{BASE_PORT + 70 + node_id}"'
        )
    cluster.config = cluster.directory / "proxy.toml"
    cluster.config.write_text(config_text)
    start_gateway(cluster, "--timeout-ms", 400)
    cluster.config = direct_config
    outcomes = [run_trial(cluster, proxies, trial) for trial in range(TRIAL_COUNT)]
    late_count, error_count = outcomes.count(True), TRIAL_COUNT - outcomes.count(None)
    assert error_count > 0, "no payment timed out"
    report_result(
        late_count == 0,
        f"{late_count} of {error_count} timed-out payments took effect after the flush",
    )
