#!/usr/bin/env python3
"""A notification says that a record was deleted, although the write left it with an empty list.

Promise (include/tandemkv/notification.h): the changes are what the write did to the record.
Steps: no fault. One request adds a member to a set, deletes the record, and creates an empty list
in it with set_next_sequence_number.
Expected: the last change creates the list, as trim_list with length 0 does.
Got: the last change is delete_record, while the record exists.
--control: the request adds no member.
"""

import sys

from report_support import Client, FaultCluster, Request, report_result
from tandemkv import ChangeKind

with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=10) as client:
        subscription = client.subscribe_key("guild:1")
        subscription.take_notification(10)
        request = Request()
        if "--control" not in sys.argv:
            request.add_member("guild:1", "members", "ada")
        request.delete_record("guild:1").set_next_sequence_number("guild:1", "mail", 100)
        session = client.open_session()
        session.execute_request(request)
        session.execute_request(Request().require_record("guild:1"))
        kinds = [change.kind for change in subscription.take_notification(10).changes]
        report_result(kinds[-1] != ChangeKind.DELETE_RECORD,
                      f"the record exists, and its changes are {[kind.name for kind in kinds]}")
