# A dry run finds no difference where the rollback rewinds sequence numbers

Found by a model-labelled tester of the operator's tools.

**Symptom.** `restore --key --dry-run` printed "of which 0 differ" for an empty mailbox. The rollback then lowered its `next_sequence_number` from 5 to 2.

**Cause.** `ItemSummary` compares only the elements of a list, and neither its sequence numbers nor its capacity. `apply_changes` also writes the records that were found equal.

**Reproduction.** `tests/reproductions/rollback_hides_differences_of_lists.py`.

**Fix.** The comparison includes each list's next sequence number, which it reads with the preview of a push. After a review it also includes the number of each element.
It ignores the stored capacity of `append_element`, which affects no request: none can read it, and each append brings its own.

**Cost.** Each list is read twice, and has one preview.

**Test.** `test_rollback_prints_a_difference_of_sequence_numbers` and `test_rollback_prints_a_difference_of_gaps_between_sequence_numbers` in `tests/backup/test_transfers.py`.
