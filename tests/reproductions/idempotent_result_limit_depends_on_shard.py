"""A request with an idempotency key is refused although it is within every documented limit.

Promise (docs/client-api.md, Limits): a request may have 16 MiB, and an idempotency key limits its
results to 4 MiB.

Steps: one request with an idempotency key writes 15 MiB on the key's shard, and reads a value of 3
MiB. It runs for eight {tags}, so the read is on another shard for most. With --control the value
has the same {tag} as the writes.

Expected: every request succeeds.
Got: InvalidArgument, "the limit with an idempotency key is 1031958", whenever the read is on
another shard. That failure is stored under the key.
"""

import sys

from report_support import (
    Client,
    FaultCluster,
    Request,
    TandemKVError,
    count_outcomes,
    report_result,
    try_request,
)

MEBIBYTE = 2**20

with FaultCluster(node_count=3, shard_count=4) as cluster:
    cluster.start_cluster()
    outcomes = []
    with Client(cluster.config, default_timeout=20) as client:
        for tag in "abcdefgh":
            read_key = f"{{{tag}}}:source" if "--control" in sys.argv else "source"
            client.open_session().execute_request(
                Request().set_field(read_key, "save", bytes(3 * MEBIBYTE))
            )
            outcomes.append(
                try_request(
                    client,
                    Request()
                    .set_field(tag, "first", bytes(8 * MEBIBYTE))
                    .set_field(tag, "second", bytes(7 * MEBIBYTE))
                    .get_field(read_key, "save")
                    .set_idempotency_key(f"{{{tag}}}:order"),
                )
            )
errors = [outcome for outcome in outcomes if isinstance(outcome, TandemKVError)]
report_result(not errors, f"{count_outcomes(outcomes)} {errors[:1]}")
