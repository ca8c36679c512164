# Two anchors named less than their readers had passed

**Found by** a model-labelled tester, by reading. No release has [anchors](../../protocol/log-anchors.md).

| Reader | Cause | Result | Fix |
|---|---|---|---|
| A subscription | Its anchor moved only with a renewal. Snapshots of running disks can end the anchor's term between the anchor and the last notice | After they were put back, it went on with or without a gap, although notified writes were undone | Each notice advances the anchor |
| A cursor | A follower that had yet to apply the leader's boot id returned an anchor without one. Only a new entry replaced it | On an idle shard, the cursor matched any history with the same position | The next page adds the boot id |

A copy of a stopped cluster cannot show the first, since every later notice is of a new term.

**Failed attempt.** The anchor first took the index of every notice. One that announces progress names the entry after the last, so a planned shutdown failed the subscription, which an existing scenario showed.

**Tests.** `SubscriptionScenario.FailsAtLeaderWhoseLogEndsThatTermBeforeLastNotice`, `HistoryScenario.AddsBootIdToCursorOfIdleShard`, and `tests/operations/test_copied_back_cluster.py`.
