"""A request's operations run in order, also across shards.

Steps: no fault. A purchase first requires that its order is new, and then that the player has the
coins. It succeeds, and is sent again. Both conditions are now false. A second request guards an
increment with a condition on another record's "schema" field.
Expected: as in any serial execution, ConditionFailed at operation 0 ("already done"), and the
guarded increment does not run.
Got: ConditionFailed at operation 1 ("too few coins"), and InvalidArgument from the increment that
its guard should have prevented. A participant's failed vote ends the transaction before the decider
has evaluated its earlier operations.
--control: the same keys are on one shard.
"""

from protocol_support import IS_CONTROL, execute_request, find_key
from report_support import Client, FaultCluster, Request, report_result

SHARD_COUNT = 10
ORDER_KEY = find_key("order", 0, SHARD_COUNT)
PLAYER_KEY = find_key("player", 0 if IS_CONTROL else 1, SHARD_COUNT)

with FaultCluster(shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        session = client.open_session()
        session.execute_request(
            Request().set_field(PLAYER_KEY, "coins", 100).set_field(PLAYER_KEY, "rank", "gold")
        )
        purchase = (
            Request(decider=ORDER_KEY)
            .require_absent(ORDER_KEY, "done")
            .require_at_least(PLAYER_KEY, "coins", 100)
            .increment_field(PLAYER_KEY, "coins", -100)
            .set_field(ORDER_KEY, "done", 1)
        )
        session.execute_request(purchase)
        guarded_increment = (
            Request(decider=ORDER_KEY)
            .require_equal(ORDER_KEY, "schema", "2")
            .increment_field(PLAYER_KEY, "rank", 1)
        )
        outcomes = [execute_request(session, request) for request in (purchase, guarded_increment)]
        report_result(
            all(getattr(outcome, "failed_operation_index", None) == 0 for outcome in outcomes),
            outcomes,
        )
