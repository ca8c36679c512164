# After a failed write, an abandoned `WATCH` keeps a connection refusing writes

Found by a model-labelled review of [the fix that keeps such a connection open](closed-connection-drops-watch.md). `tests/reproductions/abandoned_watch_blocks_writes.py` shows it, and is expected to fail.

**How it showed.** A connection sent `WATCH` and neither `EXEC` nor `UNWATCH`. After one failed write, all of its plain writes got `ABORTED`, and it was never closed.

**Open.** The gateway sees `WATCH`, the failed write, and more writes. Two other clients send the same bytes, and each possible reaction gives one of them a wrong result:

| Reaction | Harmed client |
|---|---|
| Run the write | One whose slow pipeline is still arriving: the write takes effect behind a failed one |
| Close the connection, at once or after a timeout | One whose `EXEC` is still to come: ioredis reconnects silently, the block runs without its `WATCH`, and an update is lost |
| Close it, and fail the next `EXEC` of that host | The same one, if it reconnects to another gateway |

So the refusal stays. Its text now names `UNWATCH`. That command, or any `MULTI` block, leads to the close.

**Test of the text.** `test_refusal_after_an_abandoned_watch_names_unwatch` in `tests/gateway/test_interrupted_pipeline.py`.
