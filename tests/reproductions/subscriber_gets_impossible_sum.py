"""A subscriber and the history show a balance that no read could return.

Promise: a subscriber gets each committed write, in order. docs/guarantees.md (Locks) admits the
behavior.
Trigger: no fault. One client adds 100 to a bank in a transaction. After its reply, another
subtracts 100. So the balance is always 0 or 100.
Cause: additions take effect in the order in which their decisions reach the shard, and each
change carries the sum so far (src/data/additions.cc).
It is a race, so run it on at most four cores. --control uses increment_field.
"""

import time

from known_support import IS_CONTROL, SmallCluster, find_key_of_other_shard, require_reply
from report_support import Client, Request, report_result
from tandemkv import NotificationKind

with SmallCluster(3, shard_count=3, is_on_tmpfs=True) as cluster:
    cluster.start_cluster()
    with (
        Client(cluster.config) as first_client,
        Client(cluster.config) as second_client,
        Client(cluster.config) as subscriber,
    ):
        player_key = find_key_of_other_shard(subscriber, "bank", "player:")
        require_reply(subscriber, Request().set_integer("bank", "coins", 0))
        subscription = subscriber.subscribe_key("bank")
        assert subscription.take_notification(10).kind == NotificationKind.SUBSCRIBED
        sessions = [first_client.open_session(), second_client.open_session()]
        add_amount = Request.increment_field if IS_CONTROL else Request.add_to_field
        balances, end_time = [], time.monotonic() + (20 if IS_CONTROL else 70)
        while time.monotonic() < end_time and -100 not in balances[-2:]:
            sessions[0].execute_request(
                add_amount(Request(), "bank", "coins", 100).increment_field(
                    player_key, "coins", -100
                )
            )
            sessions[1].execute_request(add_amount(Request(), "bank", "coins", -100))
            for _ in range(2):
                changes = subscription.take_notification(10).changes
                balances += [int(change.value) for change in changes if change.field == b"coins"]
    wrong_balances = [balance for balance in balances if balance not in (0, 100)]
    # A fast machine outruns the history's retention, so a gap (exit status 3) is no failed setup.
    history_count = cluster.run_command("changes", "--key", "bank").stdout.count('"-100"')
    report_result(
        not wrong_balances and not history_count,
        f"{len(wrong_balances)} of {len(balances)} notified balances are impossible: "
        f"{set(wrong_balances)}; {history_count} in the history",
    )
