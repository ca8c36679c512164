# After one read error in a merge, a shard never frees space again

Found by a model-labelled tester in version 0.2.0.

**How it showed.** Reads failed until one merge had. The scrub then found the replica intact, but the store kept 24 MB after every
record was deleted.

**Cause.** The runs of a failed merge were excluded from merges for the life of the process.

**Fix.** Merges try them again after 1 s, and the delay doubles up to 10 minutes. A failed retry excludes no further run, and the
same error is reported once.

**Cost.** A permanently damaged run is read up to its damage every 10 minutes.

**Test.** `StoreDamageTest.MergeFreesSpaceAfterTransientReadError`.
