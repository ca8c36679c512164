# A replica that joins during a conflict leads without it

Found by a model-labelled tester. Open: `tests/reproductions/new_replica_leads_without_knowing_conflict.py` is expected to fail.

**How it shows.** While replicas differ and the right one is down, the repair adds a voter. Once that leads, it serves the wrong value and removes the right replica.

**Cause, by reading.** Only the replicas that answered a scrub store its conflict. A snapshot does not carry it.
