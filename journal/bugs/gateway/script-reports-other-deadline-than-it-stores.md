# A script reads another deadline than the one that it stores

Found by a model-labelled tester, with `tests/reproductions/script_reports_other_deadline_than_it_stores.py`.

**How it showed.** After `SET ... PX` in a script, two `PEXPIRETIME` calls and the stored deadline all differed, by the script's duration. `PEXPIRE ... LT` made a deadline later. A block after `WATCH` differs too, by a round trip.

**Cause.** `Transaction::add_writes` (src/gateway/transaction.cc) keeps the relative `ExpireAfter`, so each preview and the commit count it from their own time. It also drops the conditions on a time to live, which can change while the version stays.

**Fix.** A preview also reads the resulting deadline of each record on which the attempt sets a time to live. That deadline then replaces the time to live in the attempt's writes, so the conditions that were tested against it stay true.
A time to live that no preview evaluates, as that of a final `SET ... PX`, still counts from the commit.

**Regression.** A tester found that a script then lost a key whose short time to live passed while it ran, if it renamed it or rotated it with `LMOVE`. Those commands copied the deadline with `PEXPIREAT`, which deletes for a past one. `copy_deadline` only stores it.

**Cost.** One more operation in a preview for each such record. A preview now has one `Preview` operation per shard instead of one per record, which keeps its size.

**Tests.** Those with `deadline` in their names in `tests/gateway/test_scripts.py`.
