"""After a leader change, a client refuses a keyed request that is within every documented limit.

Promise (docs/client-api.md, Limits): the results of other shards count toward a request's 16 MiB
only until all replicas of the key's shard have reported version 0.3.1.

Steps: all nodes have this release. Transfer a shard's leadership, and write to that shard. Then the
same client sends a request with an idempotency key, which writes 15 MiB on that shard, names it as
the decider, and reads 3 MiB on another. It repeats the request. This runs 12 times.

Expected: every request succeeds.
Got: most fail with InvalidArgument, which is stored under the key, so the repeat fails too.
--control: no leadership is transferred.
"""

import time

from protocol_support import IS_CONTROL, find_key, get_leaders
from report_support import Client, FaultCluster, Request, count_outcomes, report_result, try_request

MEBIBYTE = 2**20
SHARD_COUNT = 4

with FaultCluster(node_count=3, shard_count=SHARD_COUNT) as cluster:
    cluster.start_cluster()
    keys = [find_key("player", shard, SHARD_COUNT) for shard in range(SHARD_COUNT)]
    with Client(cluster.config, default_timeout=20) as client:
        for key in keys:
            client.open_session().execute_request(
                Request().set_field(key, "save", bytes(3 * MEBIBYTE)))
    time.sleep(2)
    outcomes, repeats = [], []
    with Client(cluster.config, default_timeout=20) as client:
        for index in range(12):
            shard = index % SHARD_COUNT
            key, source = keys[shard], keys[(shard + 1) % SHARD_COUNT]
            if not IS_CONTROL:
                successor = get_leaders(cluster)[shard] % 3 + 1
                cluster.run_command("shard", "transfer", shard, successor)
            time.sleep(1)
            client.open_session().execute_request(Request().set_field(key, "visit", index))
            request = (
                Request(decider=key)
                .set_field(key, "first", bytes(8 * MEBIBYTE))
                .set_field(key, "second", bytes(7 * MEBIBYTE))
                .get_field(source, "save")
                .set_idempotency_key(f"{{{key}}}:order:{index}")
            )
            outcomes.append(try_request(client, request))
            repeats.append(try_request(client, request))
    errors = [outcome for outcome in outcomes if isinstance(outcome, Exception)]
    report_result(
        not errors, f"{count_outcomes(outcomes)}, repeats {count_outcomes(repeats)} {errors[:1]}")
