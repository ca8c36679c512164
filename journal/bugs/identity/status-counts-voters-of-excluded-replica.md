# `status` and `shard vouch --all` counted the voters of a replica that cannot be elected

Found by simulator seed 7102795 on version 0.3.1.

**How it showed.** A shard had six voters during a move, and stayed without a leader after power losses. Three voters were verified, and a vouch for a fourth would have released it.
The simulated operator vouched for none, and `status` would have said that the shard is electing a leader.

**Cause.** Both took the voters from the latest view that any replica had. Only an excluded replica had the pending view with five voters, in which three are a quorum. It cannot stand, so every candidate counted six.

**Wrong guess.** That the node with the old disk blocked the election with its pre-votes. Its log was shorter, and it granted every request.

**Fix.** Without a serving leader, the voters are those of the latest log that may stand and that reaches the known commit index. The simulated operator follows the same rule. The election itself is unchanged.

**Cost.** None.

**Test.** `VouchableNodesTest.IgnoresPendingViewOfReplicaThatCannotWin`.
