# A vouch for a leader has no effect

Found by the simulator, in seed 2790 after the audit had been restored.

**How it showed.** A leader was unverified, as was one follower, and another was empty. The operator vouched for the leader, and the shard still committed nothing in 60 s.

**Cause.** A leader counts its own log by an acknowledgement that carries its trust, and sends one only with new entries. A leader whose first view has not committed appends none.

**Fix.** At each tick, a verified leader whose last acknowledgement was unverified sends another. It counts once the vouch is durable.

**Cost.** None.

**Test.** `VouchedLeaderScenario.CommitsItsPendingEntries`.
