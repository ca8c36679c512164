# A minority of wrong clocks expired records once other nodes were silent

**Found by** model-labelled testers of release 0.2.0, on real processes.

**Symptom.** Three of seven wall clocks were a year ahead and outvoted. During a restart of two other nodes, all records with a time to live were deleted,
and purchases with idempotency keys applied twice. With `replica_count = 1`, a jump of one node's monotonic clock did the same while its peers were paused, or if it had none.

**Cause.** The clock quorum was a majority of the clocks that a node heard at the moment, and a node that heard none was a quorum alone. Such a node took every change of
the difference between its two clocks for a jump of the wall clock.

**Fix.** The quorum is a majority of a set of clocks that the cluster map fixes (X1, X2). Only the node of a one-node cluster is a quorum alone, and it advances by the
smaller advance of its two clocks if they differ by more than 250 ms.

| Rejected | Reason |
|---|---|
| A full majority to move the steady time, and a shard's majority for the bounds | Two wrong nodes that restart, or two that were suspended together, then supply the bounds |
| Leave out nodes that the repair has declared lost | The wrong minority would win after `repair_delay` |
| Fill the set of a large cluster with the next node ids | The first version. A model-labelled tester found that one zone was then the majority of its neighbors' clocks: its loss failed 10 to 15% of the keyed writes, and its wrong clocks deleted records. The set is now balanced over zones (`ClockPeersTest`) |
| All clocks of a large cluster | Every node would need a link to every other |

**Not covered.** A suspension of the only node of a cluster looks like a jump of its wall clock. Its start is in [another file](lone-node-starts-with-wrong-clock.md).

**Cost.** Requests that depend on the time fail while a majority of the machines is down, even on a shard that has its majority. Clusters of up to 15 machines keep a link between all of them.

**Tests.** `ExpiryScenario.KeepsDeadlineWhenMinorityOfWrongClocksIsMajorityOfRunningNodes` (mutation `X2_count_only_heard_clocks`),
`ExpiryScenario.OnlyReplicaDoesNotTrustItsClockWhileOtherNodesAreDown` and `ClusterClockTest.OnlyNodeIgnoresJumpsOfEitherClockButNoPause`.
