# A blocking pop removed an item that no client received

Known from reading, and shown by a model-labelled tester: `blocking_pop_loses_item_during_slow_commit.py`.

**How it showed.** With `--at-least-once` and stalled disks, `BRPOP` removed a job after its worker had closed, or ended `INDETERMINATE` and removed it later.

**Cause.** The last test of the client's presence preceded the commit, and only the reply had the item.

**Fix.** A pop without an idempotency key that is no move waits for the outcome of a commit that times out, as merged writes do. If its client has left by then, the gateway pushes the item back to the same end, or with its score.
Replying `INDETERMINATE` and returning the item in the background was rejected: that push could follow a `SESSION FLUSH`.

**Cost.** Such a pop can outlast its timeout by an outage of its shard. Other pops can take later items before the item is back, and a list that was emptied has lost its time to live.
As in Redis, the item is still lost if the client leaves while the reply is in transit. It is also lost if the gateway crashes or stops first, or if the key has got another type.

**Test.** `test_pop_whose_commit_times_out_loses_no_item` in `tests/gateway/test_wait_queue.py`.
