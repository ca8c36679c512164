# A node that returns during the rebuild of a damaged follower stops the writes

Found by a model-labelled tester after version 0.3.0, with `tests/reproductions/returning_node_stops_writes_during_rebuild.py`.

**How it showed.** Node 3 of three was down, and the shard committed with node 2 during that node's rebuild. When node 3 started again, no write succeeded for about 20 s.

**Cause.** `ProgressTracker::is_needed_for_quorum` counts every responsive voter that needs no snapshot, however far behind it is. So the leader stops the damaged follower's entries, and commits wait for the other one's catch-up from the WAL, which `snapshot_bytes_per_second` limits.

**Fix.** The follower gets entries throughout its rebuild, whether or not the quorum needs it. [The first bug of this kind](rebuild-of-needed-follower-stops-writes.md) has the cost.

**Test.** `NeededFollowerScenario.CommitsWritesDuringRebuild`.
