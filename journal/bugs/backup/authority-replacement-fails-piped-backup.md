# The replacement of the authority fails a backup to a slow pipe

Found by a model-labelled tester in 0.3.1. `tests/reproductions/authority_replacement_fails_piped_backup.py` shows it.

**How it showed.** A backup wrote to a reader of 0.8 MB/s. Each step of the procedure waited for the backup's log of the reload. After the last step, the backup failed with `unknown ca`.

**Cause.** `open_cluster_cut` gives each job an `AdminClient` with its own `Credentials`, which polls the files only while that job waits for a node. A job that is blocked on the output keeps the old certificate, while another logs the reload. `read_chunk` takes its TLS error as final. A slow `export` has the same jobs.

**Fix.** All connections of the command share one `Credentials`, so the one logged reload applies to each. A job that has waited for its output can still answer a node with the replaced certificate before it notices the reload, so a read that gets `Unauthorized` is repeated once, on a new connection. That race was found by reading.

**Cost.** None.

**Tests.** `test_all_jobs_of_a_backup_share_one_reload`, and the script for the whole procedure. `BackupTest.RepeatsAnUnauthorizedReadOnce` refuses a read through a proxy.
