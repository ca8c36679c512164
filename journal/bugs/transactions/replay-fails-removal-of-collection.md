# A failover lost an acknowledged removal of a collection

**Found by** a model-labelled tester, with `replay_fails_acknowledged_removal_of_collection.py`.

**Symptom.** A causal write trimmed a sorted set of 65,600 members. A strong request deleted the field, paid a prize, and completed on the fast path. The leader's crash lost the trim, and the replay failed at the limit of 65,536 items. A part on another shard still committed.

**Cause.** `Set` and `DeleteField` were blind, so they depended on no pending entry. But their limits count the items of the old value.

**Fix.** A blind write depends on its field if the committed value or any pending version is a collection (`Workspace::peek_field`). Each version inherits that flag from its predecessor, so the test walks no chain. It covers the limit on bytes, totals over several fields, and a collection that only pending entries have.

**Rejected.** Exempting replays from the limit, which [had made unbounded entries](../operations/replay-removes-collection-beyond-limit.md).

**Cost.** A strong write that overwrites or deletes a collection behind a pending write to that field waits for its commit. Other blind writes stay fast.

**Tests.** `CollectionRemovalScenario.*`, and the [replay oracle](../../testing/replay-oracle.md).
