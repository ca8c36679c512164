# A read of the deadline made additions wait for each other

**Found by** a model-labelled tester, with `deadline_read_serializes_additions.py`. [The rule for empty records](../clocks/deadline-of-empty-record.md) introduced it, after 0.4.0.

**Symptom.** Transactions added to four shared counters, and read the time to live of each. With 3 ms per disk write, 200 sessions completed about 700 in 3 s, against 16,000 to 24,000 with reads of a field.

**Cause.** For locks, a read of the deadline reads all fields (X10), and so conflicted with the additions of others (T11).

**Fix.** A request that has a commuting addition to the record gets no such read, since the addition's lock already excludes every deletion. The script then completed 20,000 to 32,000.
A request that only reads the deadline still waits for undecided additions.

**Test.** `EmptyRecordTest.AdditionsThatReadDeadlineShareLock`.
