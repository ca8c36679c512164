# A replica that joins during a conflict leads without it

Found by a model-labelled tester. `tests/reproductions/new_replica_leads_without_knowing_conflict.py` shows it.

**How it shows.** While replicas differ and the right one is down, the repair adds a voter. Once that leads, it serves the wrong value and removes the right replica.

**Cause, by reading.** Only the replicas that answered a scrub store its conflict. A snapshot does not carry it.

**Fix.** A leader with a conflict changes no voter while a disputed one is absent.

**Cost.** The repair waits for the operator. That rule was [not enough](promotion-during-conflict.md).

**Test.** `ConflictScenario.RepairKeepsAbsentVersionUntilItsNodeReturnsEmpty`.
