"""A record that no longer exists deletes a later, acknowledged write to its key.

Promise: a record exists while it has a field.
Trigger: a native client deletes the last field of a record with a time to live. Another client
then creates the record under require_no_record, without a time to live.
Cause: DeleteField keeps the deadline cell (src/data/fields.cc), which RequireNoRecord ignores.
--control deletes the record with delete_record.
"""

import time

from known_support import IS_CONTROL, SmallCluster, is_error, read_field, require_reply, try_execute
from report_support import Client, Request, report_result

KEYS = [f"name:{index}" for index in range(20)]

with SmallCluster(3, shard_count=3) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as first_client, Client(cluster.config) as second_client:
        acknowledged_keys = []
        for key in KEYS:
            require_reply(
                first_client, Request().set_field(key, "reserved_by", "alice").set_expiry(key, 4)
            )
            require_reply(
                first_client,
                Request().delete_record(key)
                if IS_CONTROL
                else Request().delete_field(key, "reserved_by"),
            )
            if not is_error(
                try_execute(
                    second_client, Request().require_no_record(key).set_field(key, "owner", "bob")
                )
            ):
                acknowledged_keys.append(key)
        time.sleep(6)
        lost_keys = [
            key for key in acknowledged_keys if read_field(second_client, key, "owner") != b"bob"
        ]
    report_result(
        not lost_keys,
        f"{len(lost_keys)} of {len(acknowledged_keys)} acknowledged records were deleted",
    )
