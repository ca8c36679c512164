# After a split, a causal multi-get showed an effect without its cause

A documented limit, shown by a model-labelled tester: `causal_multi_get_shows_effect_without_cause.py`.

**How it showed.** With 2% packet loss, 456 of 14,728 replies had a write without the one before it. Before the split, none had.

**Cause.** Keys of one shard are read at one instant. The split turned that read into parallel parts, which nothing compared.

**Fix.** A causal read becomes a strong transaction if two of its keys have one founding shard and different present ones, as a causal write does. The gateway's causal reads follow the same rule.

**Cost.** Such a read takes locks and a durable round trip, and needs a majority of each shard. In a cluster that has grown from one shard, that is every causal read of several shards. A common `{tag}` or one request per key avoids it.

**Left.** Keys of different founding shards still have no mutual order, as documented from the start. A second round for all multi-gets would double their latency, and a causal read has no version to compare. It was not built.

**Test.** `SplitClientScenario.CausalReadOfSeparatedKeysShowsNoEffectWithoutItsCause`.
