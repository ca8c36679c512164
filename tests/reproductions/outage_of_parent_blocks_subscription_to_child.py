"""A subscription to a key of a healthy shard never starts while that shard's parent is down.

Promise: subscriptions continue across splits, and the client finds new shards by itself. An outage
of one shard must not stop the keys of another.
Trigger: a shard was split long ago, and its child has moved to other nodes. The parent loses its
majority. A client that was opened from the configuration file, and so knows only the founding
shards, subscribes to a key of the child. It can read and write that key.
Cause: SubscriptionTable::open_stream in src/client/subscription_table.cc puts the topic into the
parent's stream, and only a reply of the parent moves it (move_topics). ClientCore's add_splits in
src/client/client_core.cc tells the caller, the ids and the write tracker of a new table, but not
the subscriptions. Later subscriptions to the key join the same topic.
--control: the client reads the key once before it subscribes, and so learns the split first.
"""

import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import Client, Request, report_result, try_request, wait_until

KEY, KEY_HASH = "wallet:4", 4073985042
TIMEOUT_SECONDS = 15

with MembershipCluster(node_count=9, replica_count=3, shard_count=1) as cluster:
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.require_command("shard", "split", "--to", 4)
    cluster.require_health()
    status = cluster.get_status()
    parent = status["shards"][0]
    child = next(
        shard
        for shard in status["shards"]
        if shard["first_hash"] <= KEY_HASH <= shard["last_hash"]
    )
    stopped_ids = sorted(parent["voters"], key=child["voters"].__contains__)[:2]
    assert len(set(stopped_ids) & set(child["voters"])) <= 1, status["shards"]
    cluster.stop_nodes(*stopped_ids)
    with Client(cluster.config) as client:
        assert wait_until(
            lambda: try_request(client, Request().set_field(KEY, "coins", 0)) is None, 20
        )
    with Client(cluster.config) as client:
        if IS_CONTROL:
            assert try_request(client, Request().get_field(KEY, "coins")) == b"0"
        subscription = client.subscribe_key(KEY)
        notification_count = write_count = 0
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while notification_count < 2 and time.monotonic() < deadline:
            try:
                print(subscription.take_notification(0.5))
                notification_count += 1
            except TimeoutError:
                pass
            write_count += try_request(client, Request().set_field(KEY, "coins", 1)) is None
        assert write_count > 0, "the shard of the key is unavailable"
report_result(
    notification_count >= 2,
    f"{notification_count} notifications for {write_count} acknowledged writes of the same client",
)
