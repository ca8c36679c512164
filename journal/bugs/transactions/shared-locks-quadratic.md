# Locks on one record cost quadratic time

**Found by** a model-labelled tester of release 0.2.0.

**Symptom.** 20,000 transactions that read one offer, and did not conflict, took its leader 4.6 to 6.4 s of CPU time.

**Cause.** Locks were indexed by key. Each request decoded and tested every lock of its record, and the hash table probed over all equal hashes at each insertion and removal.

**Fix.** An ordered index by key, kind of access and field. A request tests only the locks that write, or that it could write to, on its own fields and on whole records and prefixes.

The burst then took 1.2 to 1.3 s instead of 6.1 s, and 0.4 s of the leader's CPU time instead of 4.9 s, as with 1,000 offers.
In two of three runs that shared four cores with other clusters, a fifth of it was refused with `overloaded`; the reason was not recorded.

A second symptom was that retries kept a hot item overloaded after a pause of 5 s. `retries_sustain_overload_of_hot_item.py` shows that with 0.2.0, which completed
about 40 of 180 purchases per second. Version 0.3.0 recovered within 5 s at 180, 1,000 and 2,500 per second.

**Cost.** The witnesses share the table, and now update a B-tree per operation instead of a hash table per key. That was not timed.

**Tests.** `FootprintTest.TableTestsNoSharedLockAndNoLockOfAnotherField`. `TableFindsExactlyTheConflictingItems` compares the index with `has_conflict`, since a missed conflict is a wrong answer.
