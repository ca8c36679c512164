"""After an unplanned promotion, both clusters sell the same item.

Promise: strong requests stay durable and linearizable across a promotion. docs/standby.md admits
the behavior.
Trigger: the primary's only archiver dies, and the operator runs `standby promote`.
Cause: only an archiver carries the fence to the primary, and the promotion waits for nothing.
Right behavior: the promotion or one of the two sales is refused.
--control keeps the archiver running.
"""

import time

from known_support import IS_CONTROL, is_error, require_reply, try_execute
from report_support import Request, report_result
from standby_support import Scenario, kill_process, require_condition

with Scenario() as scenario:
    primary = scenario.create_cluster("primary", shard_count=2)
    standby = scenario.create_cluster("standby", node_count=1, shard_count=2)
    url = scenario.create_archive()
    with primary.open_client() as client:
        require_reply(client, Request().set_field("auction:1", "item", "sword"))
    archiver = primary.start_process("archiver", "archive", "run", url)
    scenario.wait_for_new_cut(url)
    standby.start_process("applier", "standby", "follow", url)
    require_condition(standby.get_standby_cut, "the standby")
    if not IS_CONTROL:
        kill_process(archiver)
    promotion = standby.run_command("standby", "promote", url)
    print("promote:", promotion.returncode, promotion.stdout.strip(), promotion.stderr.strip())
    time.sleep(15)
    sellers = []
    for name, cluster in [("primary", primary), ("standby", standby)]:
        with cluster.open_client(3) as client:
            if not is_error(
                try_execute(
                    client,
                    Request()
                    .require_absent("auction:1", "winner")
                    .set_field("auction:1", "winner", name),
                )
            ):
                sellers.append(name)
    report_result(
        len(sellers) <= 1, f"clusters that sold the item 15 s after the promotion: {sellers}"
    )
