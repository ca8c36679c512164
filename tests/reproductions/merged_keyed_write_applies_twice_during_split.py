"""During a split, a keyed write of one key is applied twice, if its pipeline follows a timed-out
write.

Promise: a keyed write applies once, also if it is merged or in a script (--script), and during a
split.
Trigger: the disk of shard 1 stalls for 3 s, so one write is INDETERMINATE. The client reconnects
and pipelines its repeat with other `APPLY ID` commands to a gateway with --merge-writes. Meanwhile
`shard split` divides shard 0. With --script, a default gateway runs a keyed script whose command
has three keys instead.
Cause: MergedWrites::add_previewed_claims (src/gateway/merged_writes.cc) and
Transaction::preview_request add one Preview operation per shard. read_shards
(src/gateway/shard_reads.cc) waits for the indeterminate write, and submit_parts then divides the
preview by a later table. One half of the former shard has no Preview operation, and is a real
write. The commands then run again.
--control: the split precedes the pipeline.
"""

import sys
import time

from gateway_support import GATEWAY_PORT, IS_CONTROL, ErrorReply, RespConnection, is_listening
from membership_support import MembershipCluster
from report_support import report_result, wait_until

USES_SCRIPT = "--script" in sys.argv
# Shard 0 has the first two keys, and SPLIT_HASH is between their hashes. Shard 1 has the third.
LOWER_KEY, UPPER_KEY, OTHER_KEY, SPLIT_HASH = "wallet:0", "wallet:1", "wallet:4", 1 << 30
SCRIPT = (
    "return redis.call('APPLY', 'INCREMENT', KEYS[1], 'coins', 100,"
    " 'INCREMENT', KEYS[2], 'coins', 100, 'INCREMENT', KEYS[3], 'coins', 100)"
)


def make_reward(key, field="coins"):
    return f"APPLY ID {{{key}}}:{field} INCREMENT {key} {field} 100"


with MembershipCluster(3, 1, shard_count=2) as cluster:
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("cluster", "create")
    cluster.require_health()
    leader_ids = [shard["leader"] for shard in cluster.get_status()["shards"]]
    assert leader_ids.count(leader_ids[1]) == 1, leader_ids
    cluster.spawn_process(
        "gateway", "gateway", "--port", GATEWAY_PORT, *([] if USES_SCRIPT else ["--merge-writes"])
    )
    assert wait_until(lambda: is_listening(GATEWAY_PORT), 15), cluster.read_log("gateway")
    reader = RespConnection()
    assert reader.run_pipeline(f"HGET {UPPER_KEY} coins", f"HGET {OTHER_KEY} coins") == [None, None]

    def split_shard():
        cluster.require_command("shard", "split", 0, "--at", SPLIT_HASH)
        assert reader.run_command(f"HGET {UPPER_KEY} name") is None

    cluster.set_faults(leader_ids[1], write_delay_us=-1)
    reply = RespConnection().run_command(make_reward(OTHER_KEY))
    assert isinstance(reply, ErrorReply) and reply.get_prefix() == "INDETERMINATE", reply
    if IS_CONTROL:
        split_shard()
    connection = RespConnection()
    # The first write of a pipeline runs alone.
    commands = (
        [
            "MULTI",
            f"APPLY ID {{{LOWER_KEY}}}:order",
            ["EVAL", SCRIPT, 3, LOWER_KEY, UPPER_KEY, OTHER_KEY],
            "EXEC",
        ]
        if USES_SCRIPT
        else [make_reward(LOWER_KEY, "gems"), *map(make_reward, (LOWER_KEY, UPPER_KEY, OTHER_KEY))]
    )
    connection.send_commands(*commands)
    time.sleep(0.1)
    if not IS_CONTROL:
        split_shard()
    cluster.set_faults(leader_ids[1])
    replies = [connection.read_reply() for _ in commands]
    coins = [int(reader.run_command(f"HGET {key} coins") or 0) for key in (LOWER_KEY, UPPER_KEY)]
    expected_coins = [
        0 if isinstance(reply, ErrorReply) else 100
        for reply in (2 * replies[-1:] if USES_SCRIPT else replies[1:3])
    ]
    report_result(
        coins == expected_coins, f"replies={replies} coins={coins} expected_coins={expected_coins}"
    )
