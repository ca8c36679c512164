# A split during a scrub left the outvoted value in the child

Found by a model-labelled review, and shown by `split_during_scrub_keeps_wrong_value.py`. After a node had logged that its replica was damaged, a strong read returned the wrong value, and `status` was healthy.

**Cause.** A child copies its parent's condition once. The verdict of a scrub whose marker preceded the split, and a bad checksum of an entry from before it, marked only the parent.

| Option | Result |
|---|---|
| Make a running scrub an obstacle to the split | Not built. A large shard hashes for long, and it is the one that needs a split |
| Only mark the children | Not enough: a conflict without a majority must be in the child's log, whose leader may be another node |
| End the scrub at the split, and mark the children for any other late finding | **Chosen** (D8). The child inherits the reason for the scrub, so both shards are scrubbed next |

**Cost.** A split wastes the hashing done so far.

**Tests.** `SplitScenario.EndsScrubOfParentAndScrubsBothShards` and `DivergenceMarksOnlyChildrenThatWereCreatedLater`.
