# A vouch revives a shard that has moved

Found by a model-labelled [history check](../../testing/history-check-succession.md).

**How it showed.** After `shard vouch NODE` for an old disk, its replica of a shard that had since moved led beside the intact one. Strong reads were stale, and acknowledged writes were lost. A parent that had split was erased without its children (SP10).

**Cause.** V8 suspends only unverified replicas, and the vouch verified all of the node's. `--all`, `cluster start` and `trust_disks_after_reboot` skipped suspended replicas, but ignored a map that arrived later.

**Fix.**

- Every vouch skips a replica that V8 suspends, and waits until the node has asked the others for their maps. The source and the target of a move are not suspended, so a power loss during a move needs no other step.
- If a later map omits a vouched replica, that becomes unverified and resigns.
- The command skips a shard whose latest log has other voters. The map cannot show that while the shard is moving back to the node.

**Rejected.** Skipping the target of a move whose view lacks the source. A current disk looks the same if the move has ended only in the shard's log, or was cancelled before it began.

**Limit.** A node that is unreachable at the vouch counts as a dead machine. If only such nodes know of the move, the old replica serves until it gets their map, and its writes are lost. A crash of its process before that keeps the vouch for good.
The same loss follows if the shard is moving back from such a node.

**Cost.** The children of an old parent that has moved exist only once its new leader retires it, and may need a second vouch. So may the target of a move whose node lacks that map.

**Tests.** `MovedShardScenario`, `LostSplitScenario.ParentThatHasMovedDoesNotLeadAfterVouch`, `VouchScenario.VouchReleasesSourceOfMovesAfterPowerLoss`, and `test_vouch_for_old_disk_skips_shard_that_has_moved`.

## A node that starts later

A second model-labelled tester broke the first fix. A node polls the maps only at its start, so it missed the map of a node that started 4 s later, and six acknowledged writes were lost.
Both forms of the command now also skip a replica that the latest map of any reachable node omits. Polling again in the node would give the same map a round later.
