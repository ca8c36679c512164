# Records of millions of fields

## Problem

Deleting or expiring a record was one log entry with an effect per cell, at about 0.2 s per million
fields on every replica. Beyond `failure_timeout` that caused an election. One request could also count
a record 4,096 times.

## Options

| Option | Verdict |
|---|---|
| Limit the fields of a record | Needs an exact count of live cells across pending versions, and makes writes to different fields of one record depend on each other |
| One effect that deletes a whole record | Pending versions, the cache and fuzzy checkpoints all rely on effects that write one cell |
| Refuse the deletion | Users would have to list and delete the fields themselves, and expiry cannot refuse |
| Expire in steps, and turn a large deletion into an expiry | Chosen. Requests already wait for the expiry of an overdue record |

Each step overwrites the deadline with one that has passed on every clock. Without that, a successor
with a slower clock shows half a record. A request that deletes a large record and then uses it cannot
be atomic in steps, and is refused. A refusal depends on cells outside the footprint, so it is never
fast, and replay does not refuse.
