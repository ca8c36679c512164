# The rebuild of a damaged follower stops the writes that need it

Found by a model-labelled tester in version 0.2.0, with `tests/reproductions/damaged_follower_stops_writes_during_rebuild.py`.

**How it showed.** With two of five nodes down, one bad block on a follower stopped all writes until the whole shard had been copied.

**Cause.** A snapshot replaces the follower's log, so it must cover all of it. The leader ensured that by sending no entries during the transfer.

**Fix.** While the other voters are no quorum, the follower gets entries beside the snapshot, also if that begins during the transfer. They pause only once all cells have arrived, for one checkpoint and the installation.

**Rejected.** Postponing the rebuild. A damaged follower is not ready, so no repair could promote a replacement for the dead nodes.

**Cost.** Writes still wait for that last checkpoint. If checkpoints outrun the transfer, it starts again instead of stopping the writes.

**Test.** `NeededFollowerScenario.CommitsWritesDuringRebuild`.
