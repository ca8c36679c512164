# A watched block or a script reports a later failure than its first

Found by a model-labelled tester, with `tests/reproductions/watched_block_reports_later_failure.py`.

**How it showed.** After `WATCH`, an `APPLY` with false conditions on two shards named the second one in about half of the runs. A later operation's type error can also replace `CONDITIONFAILED`. Scripts and `CAUSAL APPLY` reads do the same.

**Cause.** `submit_parts` (src/gateway/shard_reads.cc) keeps the failure that arrives first, not the one with the lowest operation index.

**Fix.** It keeps the failure with the lowest operation index. A part that was not evaluated ranks first, since it may hide an earlier failure.

**Cost.** None. The read already waited for all parts.

**Test.** `test_block_reports_its_first_failed_operation_on_any_shard`.
