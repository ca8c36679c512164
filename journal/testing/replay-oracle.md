# Comparing each fast reply with its replay

**Problem.** A fast write must get the same result from any replay. Many clauses kept that property, and nothing checked it: about 38,000 seeds missed two losses, of [a removal](../bugs/transactions/replay-fails-removal-of-collection.md) and of a write behind a prefix's lock.
A seed showed one only if the leader failed within that millisecond, and no record came near a size limit.

**Design.** At each fast reply, `simulator/cluster/replay_oracle.cc` copies the request's committed records and the control state, and replays the leader's witness record with the production rules and evaluator. It does so again after a random prefix of the pending entries.
The action, outcome, result and written values must equal the leader's. It needs no fault and no model, and so also runs in every scenario.

Reading the leader's own cache at an earlier index was rejected: that state may need cells that are not loaded, and its versions still show the later entries.

**What it took.** Half of the seeds have tiny `EvaluationLimits`, and a quarter run `ReplayWorkload`, which sends strong writes right behind causal ones.

| Mutation that restores the loss | Uniformly random writes | With a trim and a deletion of one field in 30% of the steps |
|---|---|---|
| `K4_fast_after_pending_release` | Seed 3 | Seeds 16, 27, 33 and 45 |
| `S2_remove_collection_blindly` | None of 4,000 | Seeds 16, 90, 112 and 136 |

The guess that small limits would suffice was wrong: the trim must also bring the same field from above the limit to below it. The numbers of the seeds change with the code.
The oracle found no third difference.

**Limits.** It replays one record at a time, and so does not test the order among several. It shows that a complete write is replayed, not that an incomplete one is skipped.
