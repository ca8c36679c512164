# A dry run finds no difference where the rollback rewinds sequence numbers

Found by a model-labelled tester of the operator's tools.

**Symptom.** `restore --key --dry-run` printed "of which 0 differ" for an empty mailbox. The rollback then lowered its `next_sequence_number` from 5 to 2.

**Cause.** `ItemSummary` compares only the elements of a list, and neither its sequence numbers nor its capacity. `apply_changes` also writes the records that were found equal.

**Reproduction.** `tests/reproductions/rollback_hides_differences_of_lists.py`.

**Fix.** The comparison includes each list's next sequence number, which it reads with the preview of a push. It still ignores gaps between the numbers of equal elements, and the capacity of `append_element`, which no request can read.

**Cost.** One more read per list.

**Test.** `test_rollback_prints_a_difference_of_sequence_numbers` in `tests/backup/test_transfers.py`.
