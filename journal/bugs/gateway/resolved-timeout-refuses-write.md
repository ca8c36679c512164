# A merged request that timed out and succeeded failed its connection's next write

Found by a model-labelled tester: `resolved_merge_timeout_refuses_later_write.py`.

**How it showed.** All writes of the pipeline got their results. 20 s later, a write got `TRYAGAIN`.

**Cause.** After such a timeout, writes are refused, since the client may have left and written again elsewhere. Nothing ended that state.

**Fix.** It ends when input arrives after the client's kernel has acknowledged all replies. A closed socket would have answered them with a reset. There is no cost.

**Test.** `test_write_that_follows_the_late_replies_runs` in `tests/gateway/test_merged_writes.py`.
