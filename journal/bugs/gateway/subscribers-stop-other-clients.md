# Stuck, unavailable or numerous subscriptions stop clients

Found by a model-labelled tester in 0.3.3. The tests are in `tests/gateway/test_channels.py`.

| How it showed | Cause | Fix |
|---|---|---|
| 100 subscribers that did not read filled `TMPDIR` and then the memory for replies. All data commands waited | A subscriber was closed only at 32 MiB, on a delivery that could no longer come | Once that memory has been full for 250 ms, the subscribers with more than half of the largest backlog are closed. All 4,000 messages of the reproduction then reached the readers, with a p99 of 295 ms for `PUBLISH` |
| After that fix, 11 clients that pipelined 40 `GET`s of 1 MB and did not read had the same effect. By reading, a healthy subscriber was then closed for any unsent byte | Only subscribers were compared and closed | All connections are compared. One that is no subscriber is closed only after 1 s without progress, since its library would resend its commands. The test is in `test_memory.py` |
| With one shard down, a subscription that included it got no reply, and neither did the commands behind it | It waited for every feed without a deadline | It is confirmed after a deadline. The feed's next notification closes the connection, since only this gateway may have been cut off |
| After that fix, 20 pipelined `SUBSCRIBE`s took 12 s with one of two shards down, and `TIME` failed three times in a row | Each command waited for the whole deadline, and `TIME` took the next shard without looking at it | Both omit the shards without a ready leader. Omitting them only after the failed read left 0.45 s per command behind a killed node. They are omitted before it only while an earlier subscription waits for them, since an idle gateway may not know that a shard has returned |
| ioredis lost 40,000 subscriptions at a reconnection | It repeats them in one command, above the limit of 32,768 arguments | Subscription commands may have 1,048,576, if their memory is free |

**Rejected.** An error for the unavailable feed: the confirmations of later commands already count its channel, and a library that reconnects would lose the available channels too.
