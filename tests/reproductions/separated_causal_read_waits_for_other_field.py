"""After a split, a causal read fails during a lag because of a strong write to another field.

Promise: B9 and AVA5 (a lag fails no causal request). Release 0.4.0 answers it in 1 ms.
Trigger: a split has separated two players, and one shard lags by 2,000 causal writes. One player
buys something, on the fast path. A causal request then reads only the positions of both.
Cause: the rounds of src/client/validated_read.cc read versions, whose footprint is the whole
record. So RequestRules::run_causal_read waits for the fast entries and locks of every field.
--control creates the two shards without a split.
"""

import time

from known_support import IS_CONTROL, SmallCluster, is_error, require_reply, try_execute
from protocol_support import find_key
from report_support import Client, Request, report_result

BUYER_KEY, OTHER_KEY = find_key("player", 0, 2), find_key("player", 1, 2)

with SmallCluster(3, shard_count=2 if IS_CONTROL else 1) as cluster:
    cluster.start_cluster()
    if not IS_CONTROL:
        cluster.require_command("shard", "split", 0, "--at", 1 << 31)
        cluster.require_health()
    with Client(cluster.config, on_warning=lambda *_: None) as client:
        require_reply(client, Request().set_field(BUYER_KEY, "x", 1).set_field(OTHER_KEY, "x", 1))
        time.sleep(2)
        cluster.require_command("shard", "throttle", 0, 1, "--duration", 60)
        session = client.open_session()
        for position in range(2000):
            session.execute_request(Request("causal").set_field(BUYER_KEY, "x", position))
        read = Request("causal").get_field(BUYER_KEY, "x").get_field(OTHER_KEY, "x")
        assert not is_error(try_execute(client, read)), "the read fails before the purchase"
        assert require_reply(client, Request().set_field(BUYER_KEY, "coins", 70)).used_fast_path
        reply = try_execute(client, read)
    report_result(not is_error(reply), f"the read: {reply!r}" if is_error(reply) else "served")
