"""While a node is down, a valid request with an idempotency key fails, and stays failed.

Promise (docs/client-api.md, Limits): a request may have 16 MiB, and an idempotency key limits its
results to 4 MiB. A minority of failed nodes changes no outcome.

Steps, with 3 nodes of one release: stop all, and start only nodes 1 and 2. A request with an
idempotency key writes 15 MiB and reads 3 MiB, for eight {tags}. Start node 3, and repeat each.

Expected: every request succeeds, at the latest when it is repeated.
Got: InvalidArgument, "the limit with an idempotency key is 1031958", also for the repeats.
--control starts all three nodes at once.
"""

import time

from membership_support import IS_CONTROL, MembershipCluster
from report_support import Client, Request, count_outcomes, report_result, try_request, wait_until

MEBIBYTE = 2**20


def run_requests():
    with Client(cluster.config, default_timeout=20) as client:
        return [
            try_request(
                client,
                Request()
                .set_field(tag, "first", bytes(8 * MEBIBYTE))
                .set_field(tag, "second", bytes(7 * MEBIBYTE))
                .get_field("source", "save")
                .set_idempotency_key(f"{{{tag}}}:order"),
            )
            for tag in "abcdefgh"
        ]


with MembershipCluster(node_count=3, shard_count=4) as cluster:
    cluster.start_cluster()
    cluster.write_coins(1)
    with Client(cluster.config, default_timeout=20) as client:
        write = Request().set_field("source", "save", bytes(3 * MEBIBYTE))
        client.open_session().execute_request(write)
    cluster.terminate_nodes(1, 2, 3)
    cluster.start_nodes(*((1, 2, 3) if IS_CONTROL else (1, 2)))
    assert wait_until(lambda: cluster.read_coins() == {"1": 40}, 30)
    time.sleep(2)
    first_outcomes = run_requests()
    if not IS_CONTROL:
        cluster.start_nodes(3)
    cluster.require_health()
    time.sleep(2)
    outcomes = run_requests()
errors = [outcome for outcome in outcomes if isinstance(outcome, Exception)]
report_result(
    not errors,
    f"first {count_outcomes(first_outcomes)}, repeats {count_outcomes(outcomes)} {errors[:1]}",
)
