# A fast write after the release of a key prefix's lock was lost in a failover

Found by simulator seed 1056840 on `4eb7c760`, one of about 90,000. A model-labelled tester showed it on 0.4.0 with `replay_skips_write_behind_prefix_lock`.

**How it showed.** A trade moved an item to another shard, and completed on the fast path. That shard's leader lost power, and afterwards no record had the item.

**Cause.** The trade's prepare had waited for the lock of a rollback's key prefix (K4), and ran right after the pending decision that released it. A decision marks the records of its lock,
which makes later writes to them slow (S2). A prefix has no record to mark. The failover lost the decision, so the lock was back, and F2 did not execute the prepare.

| Option | Result |
|---|---|
| Replay a record despite a prefix's lock | The lock's transaction may still commit, and would then miss that record |
| Keep the released prefixes, and test each write's keys | Exact, but a second table for an operator's rare command |
| No write of the shard is fast until the release has committed (chosen) | One index. It costs a round trip to the writes of one batch window |

**The same kind.** F2 also skips a record for a fence, a split, a role, a lost dependency and a deadline. Only a promotion and an expiry remove such an obstacle. The leader serves after the former's commit, and the latter is a write of the record.

**Test.** `KeyPrefixScenario.CreationAfterPendingReleaseSurvivesFailover`, and the mutation `K4_fast_after_pending_release`.
