# A set from before 0.4.0 keeps removed members after a purge

A known issue from a model-labelled review, without a script. It is the rest of [an earlier bug](tree-keeps-removed-member.md).

**How it showed.** On data of release 0.3.3, the tables of all nodes still had a removed member after `purge`.

**Cause.** Those releases left the bounds of a tree unchanged at a removal.

**Fix.** `purge` first reads all cells. For each bound that is no prefix of the first key below it, one request adds and removes a random member at that position, which rewrites the bound.
That needs no condition on a live member or its score, so it also works on a busy leaderboard. A removal now also clears the unused first bound of each node that it passes.

**Cost.** Every purge reads the data once more, and holds the tree keys of up to eight records in memory. Not timed.

**Test.** `tests/upgrade/test_stale_bounds.py`.
