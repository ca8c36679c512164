# After slow replies, an archiver deletes a needed segment

Found by a model-labelled tester. Script: `slow_store_deletes_needed_segment`.

**How it showed.** The first segment after `archive repartition` took 12 s, a spare continued, and the archiver deleted that segment.

**Cause.** It took the first object of a sequence for one that a pruning had deleted.

**Fix.** It leaves segment 1 to the next pruning.

**Cost.** None.

**Test.** The script, in `regressions.txt`.
