"""With more nodes than shards, the leaders are spread over the zones.

Steps: create 25 nodes in five equal zones with 10 shards, the ratio of 1,000 nodes to 400 shards.
Expected: no zone leads more than 3 shards. Got: two zones lead 5 each.
--control uses 25 shards.
"""

import collections

from gateway_support import IS_CONTROL
from report_support import report_result, wait_until
from zone_support import ZONE_COUNT, ZonedCluster

SHARD_COUNT = 25 if IS_CONTROL else 10


def count_leaders():
    return collections.Counter((shard["leader"] or 0) % ZONE_COUNT
                               for shard in cluster.get_status()["shards"])


with ZonedCluster(25, SHARD_COUNT) as cluster:
    cluster.start_nodes(*cluster.founder_ids)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    cluster.require_command("node", "rebalance")
    is_even = wait_until(lambda: max(count_leaders().values()) <= 0.3 * SHARD_COUNT, 20)
    report_result(is_even, f"leaders by zone: {dict(count_leaders())}")
