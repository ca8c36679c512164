# A write waits although a running replica can read its record

Found by a model-labelled tester. Open: `tests/reproductions/readable_copy_on_damaged_follower_is_not_replayed.py` is expected to fail.

**How it shows.** Two replicas are damaged in different records, and the third fails. The leader serves without a view (D7) for ever, although its follower could replay the remaining write.

**Cause.** Such a leader yields only to a voter without any damage (`ProgressTracker::is_undamaged_candidate`), and `shard transfer` refuses a damaged target.
