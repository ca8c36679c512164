"""Rule T3: a request has no precedence behind a lock that T4 has failed to resolve, so the outage
of one shard stops no transaction on unlocked records of other shards.

Steps: 5 nodes, replica_count = 3, default settings. Two nodes are paused, so that a buyer's shard
has no majority. That buyer's purchase leaves a lock on a shop, whose shard serves.
0.3 s later, one read of that shop and a second one of its shard, with a timeout of 30 s, begins to
wait for the lock. From 3 s after the pause, a buyer of a serving shard buys in the second shop,
with the default timeout and itself as the decider, so that the shop's part is a prepare.
Expected: these purchases succeed.
Got: all fail with `conflict` until 10 s after the read began. The read got precedence while the
lock was new, and nothing revokes it once the lock is overdue. Release 0.2.0 passes.
--control begins the read 2.5 s after the pause, when the lock is overdue already.
"""
import signal
import threading
import time

from protocol_support import IS_CONTROL, execute_request, find_key
from report_support import Client, FaultCluster, Request, count_outcomes, report_result

SHARD_COUNT = 16


class ThreeReplicaCluster(FaultCluster):
    def write_config(self):
        super().write_config()
        text = self.config.read_text()
        self.config.write_text(text.replace("replica_count = 5", "replica_count = 3"))


def make_purchase(buyer, shop, item, **options):
    return Request(**options).increment_field(buyer, "coins", -1).increment_field(shop, item, 1)


def start_request(client, request):
    thread = threading.Thread(target=execute_request, args=(client.open_session(), request))
    thread.start()
    return thread


with ThreeReplicaCluster(shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    shards = cluster.get_status()["shards"][:SHARD_COUNT]
    voters = [set(shard["voters"]) for shard in shards]
    paused_ids = {shards[0]["leader"], min(voters[0] - {shards[0]["leader"]})}
    shop_shard, buyer_shard, *_ = (
        index
        for index, shard in enumerate(shards)
        if shard["leader"] not in paused_ids and len(voters[index] - paused_ids) >= 2
    )
    failed_buyer = find_key("player", 0, SHARD_COUNT)
    buyer = find_key("player", buyer_shard, SHARD_COUNT)
    shop = find_key("shop", shop_shard, SHARD_COUNT)
    other_shop = find_key("other_shop", shop_shard, SHARD_COUNT)
    read = Request(timeout=30).get_record(shop).get_record(other_shop)
    with Client(cluster.config) as client, Client(cluster.config) as other_client:
        client.open_session().execute_request(make_purchase(failed_buyer, shop, "sword"))
        other_client.open_session().execute_request(make_purchase(buyer, other_shop, "shield"))
        for node_id in paused_ids:
            cluster.nodes[node_id].send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        threads = [start_request(client, make_purchase(failed_buyer, shop, "sword"))]
        time.sleep(2.5 if IS_CONTROL else 0.3)
        threads.append(start_request(client, read))
        time.sleep(start_time + 3 - time.monotonic())
        outcomes, first_success_seconds = [], None
        while time.monotonic() < start_time + 11:
            request = make_purchase(buyer, other_shop, "shield", decider=buyer)
            outcomes.append(execute_request(other_client.open_session(), request))
            if first_success_seconds is None and "ok" in count_outcomes(outcomes[-1:]):
                first_success_seconds = round(time.monotonic() - start_time, 1)
            time.sleep(0.1)
        is_read_waiting = threads[1].is_alive()
        for node_id in paused_ids:
            cluster.nodes[node_id].send_signal(signal.SIGCONT)
        for thread in threads:
            thread.join()
    assert is_read_waiting, "the read met no lock"
    counts = count_outcomes(outcomes)
    report_result(
        set(counts) == {"ok"},
        f"purchases: {counts}; first success {first_success_seconds} s after the pause",
    )
