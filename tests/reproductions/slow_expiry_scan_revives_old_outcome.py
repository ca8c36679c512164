"""A stalled scan of expired idempotency keys brings an old outcome back into the leader's cache.

Promise: the repeat of an applied request gets the same results, and no expiry is undone.
Trigger: one disk read of the scan of expired keys takes 4 s. Meanwhile a purchase reuses one of
those keys, a checkpoint stores its outcome, and one request reads the key's record and more than an
eighth of the cache. The purchase is repeated after the scan.
Cause: CellCache::unload_cells (src/store/cell_cache_write_back.cc) waits only for load_callbacks_,
which load_neighbors (src/store/cell_cache.cc) does not join. merge_stored_cells then inserts the
old cell.
--control leaves out the large read.
"""

import os
import time

from membership_support import IS_CONTROL
from report_support import Client, Request, TandemKVError, report_result, wait_until
from stall_support import READ_MARKER, StallingCluster

KEY_LIFETIME_SECONDS = 8


def try_execute(client, request):
    try:
        return client.open_session().execute_request(request)
    except TandemKVError as error:
        return error


with StallingCluster(1, 1, shard_count=1, checkpoint_interval="1s", cache_bytes="32MiB") as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=10) as client:
        session = client.open_session()
        for index in range(30):
            request = Request()
            for field_index in range(1000):
                request.set_field(
                    f"guild:{index % 3}", f"member:{index}:{field_index}", os.urandom(150)
                )
            session.execute_request(request)
        # The padding keeps READ_MARKER out of the block of the index of deadlines.
        for index in range(12):
            name = READ_MARKER if index == 6 else os.urandom(6000)
            session.execute_request(
                Request()
                .set_field("player:1", "name", name)
                .get_field("player:1", "name")
                .delete_field("player:1", "name")
                .set_idempotency_key(f"order:{index:02}", KEY_LIFETIME_SECONDS)
            )
    expiry_time = time.monotonic() + KEY_LIFETIME_SECONDS
    time.sleep(3)
    cluster.terminate_nodes(1)  # The cache then has none of the records.
    cluster.start_nodes(1)
    cluster.require_health()
    time.sleep(max(0, expiry_time - 0.5 - time.monotonic()))
    cluster.get_stall_path("read").touch()
    assert wait_until(cluster.get_stall_path("reading").exists, 20), (
        "no scan reads the expired keys"
    )
    time.sleep(1)
    with Client(cluster.config, default_timeout=10) as client:
        purchase = (
            Request().increment_field("player:1", "coins", 100).set_idempotency_key("order:06")
        )
        assert not client.open_session().execute_request(purchase).is_repeat
        time.sleep(2.5)  # A checkpoint stores the new outcome.
        if not IS_CONTROL:
            audit = Request().get_record("idempotency:v2:order:06")
            for index in range(3):
                audit.get_record(f"guild:{index}")
            audit.get_field("guild:0", "member:0")
            client.open_session().execute_request(audit)
        cluster.get_stall_path("reading").unlink()
        time.sleep(0.2)
        repeat = try_execute(client, purchase)
    coins = cluster.require_command("get", "player:1", "coins")
    report_result(
        not isinstance(repeat, TandemKVError) and repeat.is_repeat and coins == "100",
        f"repeat={repeat!r} coins={coins}",
    )
