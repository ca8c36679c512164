# A dry run finds no difference where the rollback rewinds sequence numbers

Found by a model-labelled tester of the operator's tools. Open.

**Symptom.** `restore --key --dry-run` printed "of which 0 differ" for an empty mailbox. The rollback then lowered its `next_sequence_number` from 5 to 2.

**Cause.** `ItemSummary` compares only the elements of a list, and neither its sequence numbers nor its capacity. `apply_changes` also writes the records that were found equal.

**Reproduction.** `tests/reproductions/rollback_hides_differences_of_lists.py`.
