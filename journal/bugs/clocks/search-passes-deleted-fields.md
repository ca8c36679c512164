# Deleted fields slowed every write to a record with a deadline

**Found by** a model-labelled tester, with `deleted_fields_slow_record_with_deadline.py`. [The rule for empty records](deadline-of-empty-record.md) introduced it, after 0.4.0.

**Symptom.** A record with a deadline was a sliding window of fields. After 198,000 deletions since the last checkpoint, a write took 3 to 6 ms instead of 0.1 ms, and 93% of 2,000 causal writes a second got `Overloaded`.

**Cause.** The search for any field (X10) began at the first name, and passed over every deleted cell in the cache.

**Fix.** It first tries up to eight cells at each end of the fields, and on each side of the operation's field. The script then passed three of three runs. A record whose first field exists costs one lookup, as before.

**Test.** `EmptyRecordTest.SlidingWindowOfFieldsPassesOverNoDeletedOnes` counts the work.

**Still open:** `deleted_random_fields_slow_record_with_deadline.py`, in which one field lies among 200,000 deleted ones with random names. No probe finds it.
A model-labelled tester found that ascending names can be as slow. In `replaced_field_slows_record_with_deadline.py`, each request replaces the only field, which the probe ignores as the request's own: 5 to 8 ms after 200,000 deletions, against 0.2 ms in 0.4.0. One permanent field between two ranges of deleted ones gave 4.5 ms.
A count of a record's cached fields would, and was not tried for lack of time.
