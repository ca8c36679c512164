# A causal read reports a later failure if an earlier part is refused

Found by a model-labelled tester, by reading the fix of [large reads](../memory/large-read-of-several-shards.md).

**How it showed.** A causal read had a false condition on each of two shards, and the first shard was overloaded. All 20 replies named the second condition, which says that the first was true.

**Cause.** `SessionScheduler::handle_result` sets a refused part aside without merging its status. `repeat_refused_part` drops it once another part has failed, so `rank_outcome` never sees the refusal.

**Fix.** A failed condition no longer ends the repetitions of a refused part. [The change that caused it](../memory/large-read-of-several-shards.md) has the cost and the test.

**Script.** `tests/reproductions/causal_read_ignores_refused_part.py`.
