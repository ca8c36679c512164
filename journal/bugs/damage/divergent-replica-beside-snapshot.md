# One divergent replica and a snapshot stop a shard

Found by the simulator, and on real processes by a model-labelled tester.

**How it showed.** One of three replicas silently differed, and another got a snapshot before a scrub had noticed. The shard refused every request until `shard rebuild`.

**Cause.** The snapshot only repeats its sender, so one version stands against one. A move brought that about without a second fault: it removed an intact voter before the three had been compared.

**Fix.** While three intact voters are up, a move promotes its learner only after a scrub, in which two of them outvote the third.
If one stands against one all the same, the replicas also compare 1,024 buckets of records, and the leader refuses only the buckets that differ, and key scans.

**Rejected.** Counting the snapshot would let a divergent leader outvote the intact replica. The cell counts do not tell a lost write from a lost deletion.
Waiting with the removal instead of the promotion would leave four voters, and so no fast path, during the scrub.

**Cost.** A move with three replicas also takes a scrub. That runs at `snapshot_bytes_per_second`.
Each scrub hashes every record key once more, and its replies have about 5 KiB more. The agreed buckets are not stored, so a restarted leader refuses all records until the next scrub, as does a shard with a member of 0.3.1.

**Test.** `DamageScenario.MoveFindsDivergentOneOfThreeReplicas` and `ReplicasThatDifferBesideSnapshotServeTheRecordsOnWhichTheyAgree`.
The simulator's check of a lost cell had come to accept a lasting conflict among three replicas. It accepts none now.

**Still open.** If the third replica has lost its data, two of three are faulty, and the records that differ wait for an operator. No rule can choose: the same two versions result from a fault in either replica.
`tests/reproductions/divergent_replica_and_snapshot_need_operator.py` is expected to fail.
