"""Python's set_expiry(key, None) deletes the record.

Promise: a record does not expire before its deadline, and an invalid argument has no effect.
set_expiry(key, 0) raises InvalidArgumentError, and None means "default" for every other time of the
package.
Steps: write a record, run Request().set_expiry(key, None), and read the record.
Expected: an exception, or a record without a deadline.
Got: OK, and the record is gone: None is sent as a time to live of 0 ms.
--control passes 3600 seconds.
"""

import time

from clients_support import IS_CONTROL, read_record
from report_support import Client, FaultCluster, Request, TandemKVError, report_result

with FaultCluster(node_count=1, shard_count=1) as cluster:
    cluster.start_cluster()
    with Client(cluster.config) as client:
        session = client.open_session()
        session.execute_request(Request().set_field("player:1", "coins", 100))
        try:
            session.execute_request(Request().set_expiry("player:1", 3600 if IS_CONTROL else None))
            outcome = "OK"
        except (TandemKVError, TypeError, ValueError) as error:
            outcome = repr(error)
    time.sleep(0.2)
    record = read_record(cluster, "player:1")
    report_result(record == {b"coins": b"100"}, f"set_expiry: {outcome}; record: {record}")
