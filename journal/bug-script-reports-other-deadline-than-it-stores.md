# A script reads another deadline than the one that it stores

Found by a model-labelled tester, with `tests/reproductions/script_reports_other_deadline_than_it_stores.py`.

**How it showed.** After `SET ... PX` in a script, two `PEXPIRETIME` calls and the stored deadline all differed, by the script's duration. `PEXPIRE ... LT` made a deadline later. A block after `WATCH` differs too, by a round trip.

**Cause.** `Transaction::add_writes` (src/gateway/transaction.cc) keeps the relative `ExpireAfter`, so each preview and the commit count it from their own time. It also drops the conditions on a time to live, which can change while the version stays.

Open.
