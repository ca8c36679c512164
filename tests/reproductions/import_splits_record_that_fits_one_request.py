#!/usr/bin/env python3
"""`import` replaces a record of 10 MiB in two requests, so a strong read finds a part of it.

Promise (docs/backup.md): "Each record that fits one request is replaced atomically". A request has
up to 16 MiB and 4,096 operations.
Steps: write a record with two values of 5 MiB and the field "wallet", in one request. Export it.
Import that file 5 times, while a client reads "wallet" with strong reads.
Expected: every read returns 100, which the field has before and after each import.
Got: reads find no such field. An import that is interrupted then leaves the record without it.
--control: the two values have 3 MiB each.
"""

import collections
import sys
from concurrent.futures import ThreadPoolExecutor

from report_support import Client, FaultCluster, Request, report_result

value = b"x" * ((3 if "--control" in sys.argv else 5) * 2**20)

with (FaultCluster(node_count=1, shard_count=1, memory_bytes="2GiB") as cluster,
      ThreadPoolExecutor(1) as pool):
    cluster.start_cluster()
    export_path = cluster.directory / "player.jsonl"
    counts = collections.Counter()
    with Client(cluster.config, default_timeout=30) as client:
        session = client.open_session()
        session.execute_request(Request().set_field("player:1", "save:1", value)
                                .set_field("player:1", "save:2", value)
                                .set_field("player:1", "wallet", 100))
        cluster.require_command("export", export_path)
        imports = pool.submit(
            lambda: [cluster.require_command("import", export_path) for _ in range(5)])
        while not imports.done():
            reply = session.execute_request(Request().get_field("player:1", "wallet"))
            counts[reply.results[0].value] += 1
        imports.result()
    report_result(set(counts) == {b"100"}, f"values of the strong reads: {dict(counts)}")
