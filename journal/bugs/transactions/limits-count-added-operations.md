# Limits that depended on what the client adds, or on the shards

**Found by** a model-labelled tester. The first has the script `false_condition_after_large_deletion_is_invalid.py`; the others were leads. Each gave `InvalidArgument` without an effect.

| Symptom | Cause | Fix |
|---|---|---|
| A false condition behind the deletion of a large record on another shard | The confirmation (T8) adds an always false condition on that key, which counted as a use of the record | `is_record_used_again` ignores it |
| A request just under 16 MiB with an idempotency key | The leader counted the key's operations | It exempts those, and the conditions of a confirmation |
| Results above 4 MiB on the key's shard hid a false condition on another | The key's prepare failed as operation 0 | It answers as for a result that is too large to share (I5), so the retry makes it the decider |
| The same on another shard hid a false condition on the key's | The client failed the request before it sent the decider's part | It sends the size in place of the results, and the decider fails only if no operation does |

**Cost.** One more attempt before the error for large results. The last fix needs cluster version 5 and a new client.

**Tests.** `RequestLimitScenario.*`.
