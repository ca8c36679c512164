# The replacement of the authority fails a backup to a slow pipe

Found by a model-labelled tester in 0.3.1. `tests/reproductions/authority_replacement_fails_piped_backup.py` shows it.

**How it showed.** A backup wrote to a reader of 0.8 MB/s. Each step of the procedure waited for the backup's log of the reload. After the last step, the backup failed with `unknown ca`.

**Cause.** `open_cluster_cut` gives each job an `AdminClient` with its own `Credentials`, which polls the files only while that job waits for a node. A job that is blocked on the output keeps the old certificate, while another logs the reload. `read_chunk` takes its TLS error as final. A slow `export` has the same jobs.

**Open.**
