# A lone node accepted equal jumps of its two clocks

Found by a model-labelled tester in the [fix for a corrected clock](clock-corrected-while-lone-node-is-paused.md), with `tests/reproductions/equal_clock_jumps_of_lone_node_expire_records.py`.

**How it showed.** The wall clock jumped ahead by an hour, and 3 s later the monotonic clock did. A record with 10 minutes to live expired at once. Release 0.3.2 keeps it.

**Cause.** `estimate_steady_advance` (src/shard/cluster_clock.cc) took the second jump for a pause in which the wall clock was corrected. The two cases give the same readings.

**Fix.** That change was undone before its release, so the node refuses in both cases. The cost is the other bug, which is open again.

**Test.** The script, which CI runs.
