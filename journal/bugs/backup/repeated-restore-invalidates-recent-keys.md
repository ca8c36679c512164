# A repeated restore invalidates the newest idempotency keys

Found by model-labelled testers. Script: `repeated_restore_invalidates_recent_keys`.

**How it showed.** After `restore --overwrite`, the repeats of the last 8 to 28 purchases got `Indeterminate`.

**Cause.** Their deadlines were unassigned (X8) and counted from the first restore. The second took that later deadline for a later use of the key.

**Fix.** The record of such a key gets the field `restored`, with the checksum of its outcome. An invalidation keeps it, and a later use does not have it.

**Cost.** Two more operations for each loaded key. Exports show the field.

**Test.** `test_repeated_restore_keeps_the_outcome`.
