# After a loss of objects, an erasure keeps the value

Open. Found by a model-labelled tester. Scripts: `lost_unfinished_renewal_keeps_erased_value`, `lost_repartitioning_keeps_erased_value`.

**How it showed.** The store lost a renewal that only one part had served, or the manifests since a repartitioning. `archive renew` and `archive prune` then succeeded, and a segment kept the value (2 of 2 runs each). In one run, a second repartitioning continued the abandoned stream, and one cut named a pruned base.

**Cause.** The renewal's number exceeds only those in the last manifest. A pruning skips the streams of later generations.

**Direction.** Not tried. Both commands could read the last segment of every stream.
