# Requests with idempotency keys use up a full disk

Found by a model-labelled tester in version 0.2.0.

**How it showed.** On a full disk, 121 keyed requests that each deleted a field and read 100 KB took the remaining space. After
that no deletion worked.

**Cause.** A full disk admitted every request whose only addition was its idempotency record, which keeps up to 4 MiB of results
for a day.

**Fix.** A shard that is out of space stores at most 1 KiB of results under a key, and none once its leader or half of its voters have fewer than two
units free. Repeats are still answered.

**Cost.** Such requests get `disk_full`. Heartbeats have one more flag. Version 0.3.0 looked at the leader's disk only, so small records could still fill those of a majority.

**Test.** `DiskSpaceScenario.IdempotencyKeysLeaveSpaceForDeletions` and `IdempotencyKeysLeaveSpaceOnDisksOfMajority`.
