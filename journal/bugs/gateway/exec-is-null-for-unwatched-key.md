# EXEC replies null because of a key that nobody watches

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/exec_is_null_for_unwatched_key.py` shows it.

**Promise.** `EXEC` replies null only if a watched record was written, its shard has changed its leader, or more than 7,168 other records were used (docs/gateway.md).

**How it showed.** 200 connections each watched a private key, and sent a block that also increments one shared counter. 390 of 2,890 blocks got null, each after 5 s. With a private counter, all 63,049 succeeded.

**Cause.** After `WATCH`, `Transaction::preview_request` (src/gateway/transaction.cc:129) takes the version of every record of the block, so the block conflicts with any write to them. `run_transaction` (lines 302-311) turns the expiry of `--script-timeout-ms` into null whenever keys are watched. A block without a procedure could be one request with the versions of the watched keys as conditions.

**Fix.** `run_transaction` replies null only after a conflict on a watched key. At the timeout it replies `TRYAGAIN`, like a script.
The blocks of one gateway now also take turns on the keys that their plain commands write.

**Left.** Such a block is still optimistic, so continuous plain writes to one of its keys starve it, as they do a [blocking pop](producers-starve-blocking-pop.md).

**Cost.** Watched blocks that write one key run one at a time on a gateway. The reproduction completes about 3,600 blocks in 15 s, where it completed 2,600.

**Test.** `test_conflicts_on_an_unwatched_key_do_not_reply_null`.
