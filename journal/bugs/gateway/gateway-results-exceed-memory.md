# Results of several shards exceed the gateway's memory

Found by model-labelled testers of the gateway and of stress. `tests/reproductions/strong_mget_exceeds_gateway_memory.py` shows it.

**Promise.** The gateway stays within `--memory-bytes` (docs/gateway.md).

**How it showed.** With 512 MiB, one `MGET` of 220 values of 1 MiB took 664 to 692 MiB.

**Cause.** A transaction collected its votes without a limit in total. The gateway's procedures also held replies and requests during their waits without a reservation, and causal reads did not count the items of collections.

**Fix.** All of these reserve in the pool of transactions. A transaction that finds it full drops its results and fails with `overloaded`, and a procedure gets `OOM`. The reproduction's peak is now 209 to 230 MiB.

**Wrong guess.** That the coordinator can abort any transaction. A parallel write commits with its votes (T6), so in the gateway a write that returns stored values has a decider.
Exempting the oldest transaction, so that one finishes, would leave the single large `MGET` unbounded.

**Cost.** Such a write takes two round trips. A command whose results from several shards exceed about 1/16 of `--memory-bytes` is always refused.

**Tests.** `test_block_whose_results_exceed_their_memory_has_no_effect` and `test_held_data_counts_toward_the_memory_of_transactions` in `tests/gateway/test_memory.py`.
