# `backup` failed on a slow link, and `status` with only a reader's credentials

Found by model-labelled testers of backups and of the manual.

| Symptom | Cause | Fix |
|---|---|---|
| At 20 Mbit/s, a backup of values of 4 MiB failed on a healthy cluster | A reply had 15 s in all, although its bytes kept arriving | The timeout of an admin call counts from the last byte received |
| `status` and `metrics-targets` could not read `operator/ca.crt` on a machine that had only `reader/` | They always loaded the operator's role | They use the reader's if the operator's is unusable |

**Failed attempt.** With only the first change, one of three runs at 20 Mbit/s still failed: the other jobs' connections starved one job's for 15 s.
A replica is now given up for a shard only after four timeouts of one chunk. Only `tests/reproductions/backup_fails_on_slow_link.py` shows that.

**Cost.** None.

**Tests.** `tests/operations/test_slow_link.py` and `test_machine_with_only_reader_credentials_shows_the_status`.
