#!/usr/bin/env python3
"""A failover executes a removal that every leader refuses, in one entry of any size.

Promise (docs/collections.md): one request removes at most 65,536 items per shard, also by deleting
their field.
Steps: fill a sorted set with 100,000 members. Pause the leader of its shard for 2 s, and meanwhile
send a strong delete_field.
Expected: the request fails, and the set keeps its members.
Got: the next leader replays the request without the limit, and deletes the set.
--control: no pause.
--large: 1,500,000 members. The request then stalls the nodes, and one exceeds memory_bytes.
"""

import sys
import threading
import time

from report_support import Client, FaultCluster, Request, report_result, try_request

KEY = "k"
KEY_SHARD = 1
member_count = 1500000 if "--large" in sys.argv else 100000

with FaultCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    with Client(cluster.config, default_timeout=90) as client:
        session = client.open_session()
        for first_index in range(0, member_count, 2000):
            request = Request("causal")
            for index in range(first_index, first_index + 2000):
                request.set_score(KEY, "scores", b"player:%024d" % index, index)
            session.execute_request(request)
        session.execute_request(Request().set_field(KEY, "name", "season 1"))
        time.sleep(2)
        cluster.require_health()
        leader_id = cluster.get_status()["shards"][KEY_SHARD]["leader"]
        pause = threading.Thread(target=cluster.pause_nodes, args=(leader_id,),
                                 kwargs={"duration_seconds": 2})
        if "--control" not in sys.argv:
            pause.start()
            time.sleep(0.05)
        start_time = time.monotonic()
        outcome = try_request(client, Request().delete_field(KEY, "scores"))
        size = session.execute_request(Request().get_size(KEY, "scores")).results[0].get_integer()
        duration_seconds = time.monotonic() - start_time
        if pause.is_alive():
            pause.join()
        term_sum = sum(shard["term"] for shard in cluster.get_status()["shards"])
        report_result(size == member_count,
                      f"{size or 0} of {member_count} members remain after {duration_seconds:.1f} s"
                      f"; the terms add up to {term_sum}; the deletion's error is {outcome!r}")
