# Reads of a hot cell during a replication lag deposed the leader

**Found by** a model-labelled tester of release 0.2.0.

**Symptom.** With 100,000 pending appends to one list, 4,000 sessions each read its tail. The leader's loop stalled, it lost its leaderships, and 100,000 acknowledged causal writes were lost and reported.
A later run, before the fix, had no election, but 1,176 of the reads timed out.

**Cause.** A session with a pending write reads at that position (C2). The read followed the cell's chain of pending versions from the newest one, 100,000 steps for each cell.

**Fix.** Each version has a skip pointer, as in a skew-binary list, so a read takes logarithmic time. That includes reads of complete fast entries (C3) and of a deadline.

**Cost.** 16 bytes per pending version.

**Test.** `EvaluatorTest.ReadsAnyOfManyPendingVersionsInFewSteps` counts the steps.
