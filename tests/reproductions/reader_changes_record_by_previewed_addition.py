"""A connection with only the reader certificate adds any amount to any integer field.

Promise (docs/security.md): a reader changes no record.
Trigger: the reader sends a Prepare whose operations are Preview and AddToField, and then its
CommitTransaction (docs/wire-format.md). The field is one of the strong_only_fields.
Expected: a node refuses the request, or the field keeps its value.
Cause: has_mutation (src/wire/operations.cc:132) is false for a preview, so the role test in
src/worker/request_batch.cc:58 passes. The evaluator discards the effects of a preview, but not
its additions (src/data/evaluator.cc:79). Executor::append_write stores those in the prepare,
and the decision applies them.
--control leaves out the Preview operation, so the node answers Unauthorized.
"""

import sys

from frame_support import (ADD_TO_FIELD_OPERATION, COMMIT_KIND, PREPARE_KIND, PREVIEW_OPERATION,
                           FrameConnection, encode_operation, encode_request, make_request_id)
from protocol_support import get_key_shard
from report_support import report_result
from user_support import TlsCluster
from wire_support import encode_integers

KEY = "player:1"

with TlsCluster(node_count=3, shard_count=3) as cluster:
    cluster.start_cluster()
    cluster.require_command("config", "set", 'strong_only_fields=["coins"]')
    cluster.require_command("set", KEY, "coins", 100)
    shard = cluster.get_status()["shards"][get_key_shard(KEY, 3)]
    operations = encode_operation(ADD_TO_FIELD_OPERATION, KEY.encode(), b"coins", integer=1000000)
    if "--control" not in sys.argv:
        operations = encode_operation(PREVIEW_OPERATION, KEY.encode()) + operations
    transaction = encode_integers((shard["shard"] + 1) % 3) + make_request_id()
    connection = FrameConnection(cluster, shard["leader"], "reader")
    for tag, (kind, body) in enumerate([(PREPARE_KIND, operations), (COMMIT_KIND, b"")]):
        reply = connection.run_request(
            encode_request(kind, shard, tag, make_request_id(), body, [transaction]))
        print(f"request kind {kind}: {reply}")
        if reply is None:
            break
    coins = cluster.require_command("get", KEY, "coins")
report_result(coins == "100", f"coins={coins} after the reader's requests; expected 100")
