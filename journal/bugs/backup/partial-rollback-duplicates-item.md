# Clients saw and traded a part of a large rollback

A documented limit, shown by a model-labelled tester: `large_rollback_duplicates_item.py` and `rollback_misses_write_to_large_record.py`.

**How it showed.** During a rollback of 6,000 records, a strong read saw a sword twice, and after Ctrl-C it was sold twice. A field that was added during the load of a record of 60 MiB stayed, with exit status 0.

**Cause.** Records that exceeded one request were loaded in several, under a lease that stops no read and ends with the command. A record that no reply holds was not compared.

**Fix.** A rollback is [one transaction or is refused](../../operations/rollback-in-one-transaction.md). It writes only the fields that differ if whole records do not fit, and compares a large record in pages.

**Cost.** A larger change needs stopped clients and `--clients-are-stopped`. In that mode, a record with one list of `append_element` above 32 MiB is still written without a comparison.

**Tests.** In `tests/backup/test_selection.py`: `test_rollback_above_one_transaction_is_refused_without_a_change` and `test_rollback_of_large_record_is_one_transaction_of_its_different_fields`.
