# A follower that catches up no longer confirms strong reads

Found by a model-labelled tester after version 0.3.0, with `tests/reproductions/lagging_follower_confirms_no_strong_read.py`.

**How it showed.** Node 3 of three missed a change of the leader, and was catching up when node 2 died. Strong reads of committed values failed, while `status` called the shard available. Version 0.3.0 served them.

**Cause.** `ShardCaller::has_committed_views` discards the answer of every follower that lacks the leader's view, also if that view names the follower's own boot id.

**Fix.** Appends tell a follower that the leader's views name its boot id, and it then confirms reads while it catches up.

**Flaw of that fix.** A model-labelled review found that the client could pair such a view with the end of a divergent log, and take a later view for logged. The follower now reports no index until it has logged a view of that term. No stale read was reproduced.

**Cost.** A field in Append. With a leader of an earlier release, such reads still wait for the follower.

**Test.** `FormerMachineScenario.FollowerThatLacksTheViewConfirmsStrongReadIfItsBootIsUnchanged`.
