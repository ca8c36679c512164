# A replacement of the authority fails a backup whose pipe pauses

Found by a model-labelled tester, in the fix for [a slow pipe](authority-replacement-fails-piped-backup.md). `tests/reproductions/authority_replacement_fails_paused_backup.py` shows it.

**How it showed.** The backup had logged the reload of step 2, and its reader then paused across step 3. After a pause of 15 s, the snapshots had ended. After one of 5 s, half of the runs failed with `tlsv1 alert unknown ca`.

**Cause.** The `AdminClient` of `ClusterSnapshot`, whose connections hold the snapshots, runs only when a job calls `list_holders`, every 2 s at most. A job can log the reload without that client noticing it. While the jobs wait for their output, it then proves no new certificate, and the nodes close its connections. If it runs earlier, it answers with the replaced one, and `execute_on_nodes` drops those nodes.

**Fix.** A thread polls that client every 20 ms once the cut is open, so it reloads the credentials and answers the nodes during a pause. It sends no request, so the snapshots of a stalled command still end after a minute.

**Cost.** One thread in `backup` and `export`.

**Tests.** `test_all_jobs_of_a_backup_share_one_reload` with a paused output, and the script for the whole procedure.
