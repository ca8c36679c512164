"""An idle client's requests fail on a healthy cluster after the removed machines are switched off.

Promise: running clients find new nodes by themselves, and `unavailable` means that the shard has
had no leader.
Trigger: `node add` and `node remove` move a shard to other machines while a client has no request
for it. The client's file lists the new nodes. The removed machines are then switched off, so that
they send no packet. With replica_count = 1, one `node replace` suffices.
Cause: ShardRouter::send_next_lookup in src/client/shard_router.cc asks a node outside the known
replicas only if has_connected_leader is false. The link to the silent former leader lasts longer
than the 1.25 s after which report_silence declares an outage, so no live node is ever asked.
--control: the removed nodes get SIGTERM before their machines are switched off.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from membership_support import IS_CONTROL, MembershipCluster
from report_support import (
    BASE_PORT,
    Client,
    Request,
    count_outcomes,
    enter_network_namespace,
    report_result,
    try_request,
)

OLD_IDS, NEW_IDS, KEY_COUNT = (1, 2, 3), (4, 5, 6), 20


def write_records(client):
    def write_record(index):
        return try_request(client, Request().increment_field(f"wallet:{index}", "coins", 1))

    with ThreadPoolExecutor(KEY_COUNT) as pool:
        return count_outcomes(pool.map(write_record, range(KEY_COUNT)))


enter_network_namespace()
with MembershipCluster(node_count=3, shard_count=4) as cluster:
    cluster.start_cluster()
    for node_id in NEW_IDS:
        cluster.start_additional_node(node_id)
    with Client(cluster.config) as idle_client:
        assert write_records(idle_client) == {"ok": KEY_COUNT}
        cluster.require_command("node", "add", *NEW_IDS)
        cluster.require_command("node", "remove", *OLD_IDS)
        if IS_CONTROL:
            cluster.terminate_nodes(*OLD_IDS)
            time.sleep(0.5)
        ports = ", ".join(str(BASE_PORT + node_id) for node_id in OLD_IDS)
        subprocess.run(
            ["nft", "-f", "-"],
            input="table inet power { chain input { type filter hook input priority 0; "
            f"th dport {{ {ports} }} drop; th sport {{ {ports} }} drop; }}; }}\n",
            text=True,
            check=True,
        )
        cluster.stop_nodes(*OLD_IDS)
        time.sleep(5)
        cluster.require_health()
        outcomes = write_records(idle_client)
report_result(outcomes == {"ok": KEY_COUNT}, f"writes to a healthy cluster: {outcomes}")
