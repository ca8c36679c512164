"""Other clients' writes get `backlog` while a small node stores a very large deletion.

Promise (docs/flow-control.md): a node slows the cause of an overload, and a connection below its
share hardly waits.
Steps: one node of 512 MiB has a record with 50 lists of 65,536 elements. Another client writes
2,000 values of 10 KB a second to other records. Delete all lists in one request.
Expected: no write is refused. Got: `overloaded` with the reason backlog, for some seconds.
--control leaves out the deletion.
"""

import time

from bench_support import BenchLoad
from membership_support import IS_CONTROL, MembershipCluster
from report_support import Client, Request, report_result

LIST_COUNT = 50
LIST_CAPACITY = 65536
OPERATION_COUNT = 4096
WORKLOAD = """
warmup_seconds = 1
[records]
account = { count = 100_000 }
[actions]
save.steps = [{ causal = [{ type = "set", record = "account", field = "save", size = 10_000 }] }]
[groups]
writers = { session_count = 2000, rate = 2000, actions = { save = 1 } }
"""

with MembershipCluster(1, shard_count=16) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=60) as client:
        session = client.open_session()
        deletion = Request()
        for list_index in range(LIST_COUNT):
            appends = Request("causal")
            for _ in range(OPERATION_COUNT):
                appends.append_element("history", f"list:{list_index}", "x", LIST_CAPACITY)
            for _ in range(LIST_CAPACITY // OPERATION_COUNT):
                session.execute_request(appends)
            deletion.delete_field("history", f"list:{list_index}")
        load = BenchLoad(cluster, WORKLOAD, 25)
        time.sleep(8)
        if not IS_CONTROL:
            session.execute_request(deletion)
        errors = load.wait_for_report()["errors"]
report_result("overloaded" not in errors, f"errors={errors}")
