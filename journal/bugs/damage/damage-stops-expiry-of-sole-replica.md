# One unreadable block stops all expiry of a sole replica

Found by a model-labelled tester, by reading. The suspected busy loop did not occur: the failed read marks the replica as damaged, which stopped the scanner.

**How it showed.** In the simulator, with `replica_count = 1` and one unreadable record or key of the expiry index, none of 20 expired records was removed. Reads were right, but the space was never freed.

**Cause.** A damaged leader leaves expiry to its successor, and a sole replica has none.

**Fix.** A sole replica that is unreadable, not diverged, keeps scanning. After a failed scan, a binary search over the first 64 bytes of the key finds where the index is readable again.
A failed load no longer discards the other records of its batch.

**Cost.** 512 paced reads per damaged range and cycle. The records of the failed scan, at most 16 KiB of the index and the damaged block, expire only when they are accessed.

**Test.** `DamagedExpiryScenario`.
