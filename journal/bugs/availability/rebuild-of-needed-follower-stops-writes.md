# The rebuild of a damaged follower stops the writes that need it

Found by a model-labelled tester in version 0.2.0, with `tests/reproductions/damaged_follower_stops_writes_during_rebuild.py`.

**How it showed.** With two of five nodes down, one bad block on a follower stopped all writes until the whole shard had been copied.

**Cause.** A snapshot replaces the follower's log, so it must cover all of it. The leader ensured that by sending no entries during the transfer.

**Fix.** The follower gets entries beside the snapshot. They pause only once all cells have arrived, for one checkpoint and the installation.

**Failed attempt.** Sending entries only while the other voters are no quorum. A model-labelled tester stopped the writes by restarting a dead node, which counted although it was far behind, and by killing one after the follower had fallen behind the log.

**Rejected.** Postponing the rebuild. A damaged follower is not ready, so no repair could promote a replacement for the dead nodes.

**Cost.** Writes still wait for that last checkpoint. If checkpoints outrun the transfer, it starts again, and then without entries unless the quorum needs the follower.

**Test.** `NeededFollowerScenario.CommitsWritesDuringRebuild`.
