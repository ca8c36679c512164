# A rollback reports every list of `append_element` as different

Found by a model-labelled tester of the order of writes.

**Symptom.** Right after a backup, `restore --key chat --dry-run` prints `replace "chat"` and "sequence number at index 0: 0 -> 1" for an unchanged list. Release 0.3.0 prints no difference.

**Cause.** The preview of a push also succeeds on such a list, so `read_summary` (src/backup/rollback.cc) takes its sequence numbers from `read_members`, which gives 0. `summarize_operations` numbers the saved elements from 1.

**Fix.** The preview also reads the first element before and after its push. If the push changes that number, the list is one of `append_element`, and counts from 1. The cause was [the comparison of sequence numbers](rollback-hides-differences-of-lists.md).

**Cost.** None.

**Test.** `test_rollback_prints_no_difference_for_unchanged_lists`, and `tests/reproductions/rollback_reports_unchanged_capped_list.py`.
