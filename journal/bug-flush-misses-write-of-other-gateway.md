# `SESSION FLUSH` on another gateway does not wait for an indeterminate write

Found by a model-labelled review of the documents. `tests/reproductions/flush_on_other_gateway_misses_write.py` shows it, and is expected to fail.

**How it showed.** A write got `INDETERMINATE` during a pause of its node. After a reconnection to another gateway, `SESSION FLUSH` replied `OK`, and the write took effect later. `WAIT` and `SESSION EXPORT` flush in the same way.

**Cause.** Only the gateway that sent the write knows its request id, which its cancellation needs (R5). A new Redis connection names no earlier one.

**Open.** No change of the gateway alone is sound:

| Idea | Flaw |
|---|---|
| Store the unresolved write in the cluster | Its outage may include the shard that would store it. A record before each write doubles the round trips |
| Read every shard, as [the export does](bug-export-misses-earlier-gateway.md) | The write may still be in a socket, and arrive after the read. Every `WAIT` would also fail during any outage |
| Bar all earlier requests of all gateways at each flush | It needs a new rule for leaders and for the replay from witnesses, and every shard for each `WAIT` |
| Never close the connection | Its writes to healthy shards [stay refused](bug-indeterminate-write-blocks-connection.md), and a pool has other connections anyway |

`SESSION REQUIRE` detects the reconnection. Repeating the write with its idempotency key gives its final outcome on any gateway.
