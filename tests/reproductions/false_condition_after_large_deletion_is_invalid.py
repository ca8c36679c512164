"""A transaction with a false condition fails with InvalidArgument at a valid deletion.

Promise: a failed transaction reports its first failed operation, as on one shard, a deletion that
is a request's last operation on its record works at any size.
Trigger: no fault. A transaction deletes a record of more than 131,072 fields, and then tests a
condition on a shard with a lower id. The condition is false.
Expected: ConditionFailed with failed_operation_index=1, also for a repeat under its idempotency
key.
Cause: to confirm the failure (T8), plan_confirmation in src/client/failure_confirmation.cc appends
a false condition on the key of the other part's last operation. That uses the deleted record again,
so delete_record applies the limit of max_deleted_cell_count, and the client reports and stores
that.
--control puts the condition on the shard of the large record.
"""

from protocol_support import IS_CONTROL, execute_request, fill_record, find_key
from report_support import Client, FaultCluster, Request, report_result
from tandemkv import ConditionFailedError

with FaultCluster(node_count=3, shard_count=3, is_on_tmpfs=True) as cluster:
    cluster.start_cluster()
    scores, season = find_key("scores", 2, 3), find_key("season", 2 if IS_CONTROL else 0, 3)
    with Client(cluster.config, default_timeout=20) as client:
        fill_record(client, scores, 140_000)
        session = client.open_session()
        session.execute_request(Request().set_field(season, "state", "running"))

        def make_reset():
            return Request().delete_record(scores).require_equal(season, "state", "ended")

        requests = [make_reset(), *[make_reset().set_idempotency_key("reset:1")] * 2]
        errors = [execute_request(session, request) for request in requests]
        for error in errors:
            print(f"{type(error).__name__}, is_repeat={error.is_repeat}: {error}")
        session.execute_request(Request().set_field(season, "state", "ended"))
        session.execute_request(make_reset())  # With a true condition, the request is valid.
    wrong_count = sum(
        not isinstance(error, ConditionFailedError) or error.failed_operation_index != 1
        for error in errors
    )
    report_result(wrong_count == 0, f"{wrong_count} of {len(errors)} replies name a wrong failure")
