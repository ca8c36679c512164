# One place divides a request, and one table authorizes it

**Problem.** A preview is a list of mutations whose first operation, `Preview`, makes it a read. The gateway added one such operation per shard, and divided the request later, in a splitter of its own.
After a split, one part had none, and the client's planner took it for a write. Nodes exempted a preview from the role check in every request kind.
Testers showed [duplicate and partial blocks](../bugs/gateway/preview-applied-after-split.md), and [a reader that creates coins](../bugs/operations/reader-adds-through-preview.md).

| Option | Result |
|---|---|
| Recompute the shards in the gateway's loop | Not built. The table can also grow during the wait for an indeterminate write |
| Add `Preview` to each part in the gateway's splitter | Not built. It keeps two splitters, and each part still derives its kind from its own operations |
| A new flag in `ClientRequest` | Not built. A node of 0.4.0 ignores a trailing field, and would apply the preview |
| **Only `RequestPlanner` divides** | Chosen. It derives the request kind once, from the whole request. A part that lost its marker would be a read with a mutation, which nodes refuse |

The gateway now puts one `Preview` first, and submits reads of several shards with `is_unlocked_read`. The size limits apply to each part of those, as they did in its own splitter:
a script's `MGET` of 2,000 keys has about 6,000 operations. The wire format is unchanged, and gateways of 0.4.0 send previews only as strong reads, so they keep working. They keep their bug until they are upgraded.

**Roles.** `authorize_request` has one `switch` over the request kinds, without a default. A reader needs prepares, decisions and cancellations for its strong reads of several shards, so those are permitted unless they carry a mutation,
a preview or the outcomes of an idempotency key. They name a request by its id, whose 64 random bits only its client and the nodes know. A node does not test who sends an id.
