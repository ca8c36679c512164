# A rollback called an unchanged list different if its numbers were used up

**Found by** a model-labelled tester of release 0.3.1, by reading.

**How it showed.** `restore --key --dry-run` printed a difference for a list whose next sequence number is 2^62. The restored record was right.

**Cause.** The command learns that number from the preview of a push, which fails there. It took the failure for a leader without previews, and numbered the elements from 1.

**Fix.** That failure stands for the number 2^62.

**Cost.** None.

**Test.** `test_rollback_finds_no_difference_in_a_list_without_a_further_number`.
