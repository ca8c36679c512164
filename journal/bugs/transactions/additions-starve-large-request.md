# Additions starved a large request with additions

Found by a model-labelled tester of `add_to_field`.

**Symptom.** In the simulator, a request with 513 additions timed out while payments with overlapping locks added to the same record.

**Cause.** The additions of such a request are ordinary mutations (T11), so it waits for every lock on the record. Its precedence (T3) had only its operations, which conflict with no later addition.

**Fix.** A waiter precedes with the footprint that its lock would have.

**Test.** `OverlappingAdditionsStarveNoLargeRequestWithAdditions`.
