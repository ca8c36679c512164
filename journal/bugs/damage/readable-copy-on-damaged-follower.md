# A write waits although a running replica can read its record

Found by a model-labelled tester. `tests/reproductions/readable_copy_on_damaged_follower_is_not_replayed.py` shows it.

**How it shows.** Two replicas are damaged in different records, and the third fails. The leader serves without a view (D7) for ever, although its follower could replay the remaining write.

**Cause.** Such a leader yields only to a voter without any damage (`ProgressTracker::is_undamaged_candidate`), and `shard transfer` refuses a damaged target.

**Fix.** A leader without a view drains its log and resigns if another unreadable voter is up, after a delay that doubles with each election since the view.

**Cost.** Each of these elections pauses the shard briefly, at last once in 46 minutes.

**Test.** `UnreplayedRequestScenario.YieldsToReplicaThatIsDamagedInAnotherRecord`.
