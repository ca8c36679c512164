# SIGHUP doubles the retry interval of a hung read of the credentials

Found by a model-labelled tester in 0.3.2, in the fix for [hung credentials](hung-credentials-stop-node.md).

**How it showed.** A node got five SIGHUPs while its key was a FIFO. 45 s after the files had been repaired, it had not loaded them; with the fix it did after 7 s.

**Cause.** The interval doubled with the number of hung reads, which included those that SIGHUP had replaced. Thirteen signals made it 22 hours.

**Fix.** Only a read that became overdue counts.

**Cost.** None. Each SIGHUP during a hang keeps a thread, as before.

**Test.** `CredentialReloadTest.RefusedReloadsDoNotDelayTheRetryOfAHungRead`.
