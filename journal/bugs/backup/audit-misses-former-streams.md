# The audit misses lost segments of former parts

Found by a model-labelled tester. Script: `lost_segment_of_former_part_is_unnoticed`.

**How it showed.** After `archive repartition` and such a loss, `latest` was unrestorable, with healthy metrics.

**Cause.** The audit took the end of a former stream from a listing, and skipped the streams between two repartitionings.

**Fix.** It follows the links of each stream's first segment.

**Cost.** One more read for each stream, until the next bases.

**Test.** `test_takes_new_bases_after_the_loss_of_a_former_stream`.
