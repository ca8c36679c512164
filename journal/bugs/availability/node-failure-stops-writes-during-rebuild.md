# A node that fails late in the rebuild of a damaged follower stops the writes

Found by a model-labelled tester after version 0.3.0, with `tests/reproductions/node_failure_stops_writes_during_rebuild.py`.

**How it showed.** The shard took more than `retained_log_bytes` of writes during the rebuild of node 2, and then node 3 of three died. No write succeeded until the rebuild had ended.

**Cause.** A damaged follower gets no entries while the quorum does not need it, so it falls behind the log in memory. `WalCatchUp::collect_receivers` skips damaged followers, so its entries cannot start again.

**Fix.** The follower gets entries throughout its rebuild, whether or not the quorum needs it. [The first bug of this kind](rebuild-of-needed-follower-stops-writes.md) has the cost.

**Test.** `NeededFollowerScenario.CommitsWritesDuringRebuild`.
