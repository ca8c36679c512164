# Failures of a causal read of keys that a split has separated

A model-labelled tester found four in [the validated read](causal-read-divided-by-split.md). Release 0.4.0 has none of them.

**Fixed.** An idle gateway refused a read of 1.6 MB as overloaded. Each condition on a version has the operation index 0, so the first result was reserved once per key.
Those operations, and those of idempotency keys, are no longer counted. There is no cost. The test is `separated_causal_read_overcounts_results.py`.

**Open.**

- `separated_causal_read_waits_for_other_field.py`: a version's footprint is the whole record. So during a lag, the read fails behind a strong write or a lock of a field that it does not read.
- `hot_record_spreads_lag_through_causal_read.py`: a version also counts pending writes, which the read cannot see. The read of a hot record therefore takes locks, which fail causal writes on a healthy shard while its own lags.
- `causal_reads_after_split_abort_watch.py`: these reads evict the versions of watched records, so `EXEC` replies null.

**Direction.** Validate by the last visible write to the cells that are read, without the leader's table of versions. It was not tried.
