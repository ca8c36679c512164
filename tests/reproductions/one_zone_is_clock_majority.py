"""With more than 15 machines, one zone of three is the clock majority of nodes in another zone.

Promises: replicas are spread so that the loss of one zone stops no shard (docs/operations.md), and
no minority of wrong clocks makes a record expire before its deadline (docs/guarantees.md).

Steps: start 24 nodes with 3 replicas in 3 equal zones. Their ids are in the order of the zones, as
for a sorted list of machines. Give 200 players a record with a time to live of one day.
Then kill the nodes of the second zone, and send a write with an idempotency key for each player.
--wrong-clocks: with 48 nodes, set that zone's wall clocks two days ahead, read, and repeat a
keyed increment for each player.

Expected: every keyed write succeeds; every record exists, and no increment applies twice.
Got: some shards accept plain writes, but no keyed write while the zone is down. With wrong clocks,
their records are deleted and the increments apply twice.
--control: consecutive ids are in different zones.
"""

import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from report_support import DAY_SECONDS, Client, Request, TandemKVError, report_result
from time_support import IS_CONTROL, ClockCluster, get_option, try_execute

ZONE_COUNT = get_option("--zones", 3)
NODES_PER_ZONE = get_option("--nodes-per-zone", 16 if "--wrong-clocks" in sys.argv else 8)
PLAYER_COUNT = 200
NODE_COUNT = SHARD_COUNT = ZONE_COUNT * NODES_PER_ZONE


def get_zone(node_id):
    return (node_id - 1) % ZONE_COUNT if IS_CONTROL else (node_id - 1) // NODES_PER_ZONE


class ZoneCluster(ClockCluster):
    def write_config(self):
        super().write_config()
        self.config.write_text(
            re.sub(
                r"^id = (\d+)$",
                lambda match: f'{match[0]}\nzone = "zone-{get_zone(int(match[1]))}"',
                self.config.read_text(),
                flags=re.MULTILINE,
            )
        )


def make_increment(key):
    return Request().increment_field(key, "coins", 1).set_idempotency_key(f"{key}:order")


def count_failures(make_request, is_correct=lambda reply: True):
    def has_failed(index):
        reply = try_execute(client.open_session(), make_request(f"{{player:{index}}}"))
        return isinstance(reply, TandemKVError) or not is_correct(reply)

    with ThreadPoolExecutor(40) as pool:
        return sum(pool.map(has_failed, range(PLAYER_COUNT)))


with ZoneCluster(
    NODE_COUNT, ZONE_COUNT, SHARD_COUNT, memory_bytes="512MiB", wal_segment_bytes="4MiB"
) as cluster:
    cluster.start_cluster()
    zone_node_ids = [node_id for node_id in cluster.founder_ids if get_zone(node_id) == 1]
    with Client(cluster.config, default_timeout=5) as client:
        assert not count_failures(
            lambda key: Request()
            .set_field(f"{key}:ticket", "owner", "a")
            .set_expiry(f"{key}:ticket", DAY_SECONDS)
        )
        if "--wrong-clocks" in sys.argv:
            assert not count_failures(make_increment)
            for node_id in zone_node_ids:
                cluster.set_faults(node_id, clock_offset_seconds=2 * DAY_SECONDS)
            time.sleep(5)
            expired_count = count_failures(
                lambda key: Request().get_field(f"{key}:ticket", "owner"),
                lambda reply: reply.results[0].value == b"a",
            )
            repeated_count = count_failures(
                make_increment, lambda reply: reply.results[0].get_integer() == 1
            )
            report_result(
                not expired_count and not repeated_count,
                f"{len(zone_node_ids)} of {NODE_COUNT} clocks are wrong; of {PLAYER_COUNT} "
                f"players, {expired_count} lost their record and {repeated_count} paid twice",
            )
        cluster.stop_nodes(*zone_node_ids)
        time.sleep(15)
        assert not count_failures(lambda key: Request().set_field(key, "name", "a"))
        failed_count = count_failures(make_increment)
        print(cluster.run_command("status").stdout)
        report_result(
            not failed_count,
            f"{len(zone_node_ids)} of {NODE_COUNT} nodes are down; all shards accept plain writes; "
            f"{failed_count} of {PLAYER_COUNT} keyed writes fail",
        )
