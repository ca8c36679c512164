"""After a suspension that the kernel does not see, `clock confirm` lets a payment apply twice.

Promise: no idempotency key expires early.
Trigger: the only node's machine is suspended for an hour, unseen by its kernel, and NTP steps the
wall clock. A client makes a payment whose key has 10 minutes to live. The operator runs `clock
confirm`, as `status` advises, and the client repeats the payment.
Cause: the node ignores the step (X1) and assigns deadlines by its old time.
SingleNodeClock::confirm_wall_clock then moves the time past them.
--control confirms the clock before the payment.
"""

import time

from known_support import IS_CONTROL, SmallCluster, read_field, require_reply
from report_support import Client, Request, report_result


def make_payment():
    return (
        Request().increment_field("player:1", "coins", 100).set_idempotency_key("receipt:1", 600)
    )


with SmallCluster(1, 1, shard_count=1) as cluster:
    cluster.start_cluster()
    # The offset continues the clocks, of which only the wall clock has counted the suspension.
    cluster.set_faults(1, clock_offset_seconds=3600)
    time.sleep(2)
    print(cluster.run_command("status").stdout)
    if IS_CONTROL:
        cluster.require_command("clock", "confirm")
    with Client(cluster.config) as client:
        require_reply(client, make_payment())
        time.sleep(2)
        cluster.require_command("clock", "confirm")
        require_reply(client, make_payment())
        coins = read_field(client, "player:1", "coins")
    report_result(coins == b"100", f"{coins=}")
