# After a split, a pruning deletes a needed base

Found by a model-labelled tester. Script: `prune_after_split_deletes_needed_base`.

**How it showed.** Once a child had two bases, cuts within the retention failed with a missing base. No release had this bug.

**Cause.** The pruning took each shard's bound from the first and the last manifest, and the first had no base of the child.

**Fix.** The last manifest can only lower a bound of the first.

**Cost.** None.

**Test.** `test_pruning_keeps_the_bases_of_a_child_that_the_first_cut_lacks`.
