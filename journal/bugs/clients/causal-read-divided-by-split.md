# After a split, a causal multi-get showed an effect without its cause

A documented limit, shown by a model-labelled tester: `causal_multi_get_shows_effect_without_cause.py`.

**How it showed.** With 2% packet loss, 456 of 14,728 replies had a write without the one before it. Before the split, none had.

**Cause.** Keys of one shard are read at one instant. The split turned that read into parallel parts, which nothing compared.

**Fix.** If two keys of a causal read have one founding shard and different present ones, it reads the versions of its records, and then the values on the condition that none has changed.
Every write that it shows then precedes the second round, and so do that write's causes. After four failures, or above 2,048 operations, it is a strong transaction. The gateway's causal reads follow the same rule.

**What failed.** The first fix always used the transaction. A model-labelled tester showed that its locks spread one shard's lag to causal writes on another: `causal_read_after_split_blocks_causal_writes.py`.
Comparing the values of two rounds was rejected, since a value can return.

**Cost.** Such a read takes two round trips. Its records count toward the 7,168 whose versions a leader keeps for `WATCH`. The fallback can still spread a lag. A common `{tag}` avoids all three.

**Left.** Keys of different founding shards still have no mutual order, as documented from the start. The same two rounds would order them, but double the latency of every multi-get.

**Test.** `SplitClientScenario.CausalReadOfSeparatedKeysShowsNoEffectWithoutItsCause`.
