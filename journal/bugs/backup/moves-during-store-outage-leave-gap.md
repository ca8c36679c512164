# Moves during an outage of the store leave a gap

Found by model-labelled testers. Script: `moves_during_store_outage_leave_gap`.

**How it showed.** All replicas of a shard moved during an outage of 13 s, and the archive had a gap.

**Cause.** The archiver stopped reading at each error of the store, and new replicas have no history.

**Fix.** It keeps reading into a queue. [lost-objects](../../operations/archive-lost-objects.md) has what remains.

**Cost.** Up to 256 MiB of memory, and a thread.

**Test.** `test_keeps_reading_the_log_during_an_outage_of_the_store`.
