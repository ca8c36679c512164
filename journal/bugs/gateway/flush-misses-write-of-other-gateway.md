# `SESSION FLUSH` on another gateway does not wait for an indeterminate write

Found by a model-labelled review of the documents. Two scripts in `tests/reproductions` show it:
`flush_on_other_gateway_misses_write.py` pauses the node, and `flush_on_other_gateway_misses_delayed_write.py` delays the first gateway's requests.

**How it showed.** A write got `INDETERMINATE`. After a reconnection to another gateway, `SESSION FLUSH` replied `OK`, a read showed the old value, and the write then took effect. `WAIT` and `SESSION EXPORT` flush in the same way.

**Cause.** Only the gateway that sent the write knows its request id, which its cancellation needs (R5). A new Redis connection names no earlier one.

**Failed designs.** In the second script, the other gateway and the node receive the same bytes as from a new client that has never written. The first gateway can reach neither.
So a fix must withhold `INDETERMINATE`, refuse the flush of that new client too, or make the flush invalidate writes that nobody has seen. Each was built, and so was a cheaper barrier:

| Design | Paused node | Delayed write | Measured failure |
|---|---|---|---|
| The flush reads every shard, as [the export does](export-misses-earlier-gateway.md) | Passes | Fails | It only hides the first script: a read does not stop a write in transit. Every `WAIT` would need every shard |
| The gateway answers a write only once it is resolved | Fails | Not staged: the gateway resolved the write | The write blocked for all 20 s of the client's own timeout. The client reconnected, got `OK`, and the write took effect |
| The flush is refused unless it follows `SESSION REQUIRE` | Passes | Passes | Every plain `WAIT` and `SESSION FLUSH` fails, also with one gateway and no fault. A client that has reconnected can never get `OK` |
| A fence: each write requires its shard's counter to be unchanged, and the flush increments all counters | Passes | Passes | It breaks idempotency keys, see below. Beside four loops of `WAIT` on new connections, eight writers completed 636 writes instead of 1,543 (one run each) |

The fence is the only design that is sound and keeps programs working, and it was so only for plain writes. Its condition enters the fingerprint of a keyed write (I1), so after a flush a repeat got `DUPLICATE` instead of its reply.
A stale counter also became the stored outcome of a new key (I2), so that write could never run. By default, every write has a key.

**Fix.** Not in the gateway alone: leaders and the replay (F2) have [a fence outside the request's operations](../../protocol/fences.md), whose refusal stores nothing.

`SESSION REQUIRE` detects the reconnection. Repeating the write with its idempotency key gives its final outcome on any gateway.
A reconnection to the same gateway [waits](flush-misses-write-after-client-reconnects.md).
