# Commands used the clock of their own machine

**Found by** a model-labelled tester, with `wrong_command_clock_omits_changes.py`. The manual admitted it.

**Symptom.** With the command's clock 10 minutes ahead, `changes --since 5m` listed 0 of 20 writes, with exit status 0.

**Fix.** An age or `now` counts from the earliest cluster time that a node replies to `read_time`. Without one, the command fails after 10 s.
`restore` limited the backup's time by its own clock, which by reading could shorten the restored idempotency keys. It uses the cluster time too.

**Cost.** One more round of admin calls, which waits 2 s for a silent node. An age needs a node of 0.5.0.

**Test.** The script, which CI runs.
