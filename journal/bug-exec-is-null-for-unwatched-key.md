# EXEC replies null because of a key that nobody watches

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/exec_is_null_for_unwatched_key.py` shows it.

**Promise.** `EXEC` replies null only if a watched record was written, its shard has changed its leader, or more than 7,168 other records were used (docs/gateway.md).

**How it showed.** 200 connections each watched a private key, and sent a block that also increments one shared counter. 390 of 2,890 blocks got null, each after 5 s. With a private counter, all 63,049 succeeded.

**Cause.** After `WATCH`, `Transaction::preview_request` (src/gateway/transaction.cc:129) takes the version of every record of the block, so the block conflicts with any write to them. `run_transaction` (lines 302-311) turns the expiry of `--script-timeout-ms` into null whenever keys are watched. A block without a procedure could be one request with the versions of the watched keys as conditions.

Open.
