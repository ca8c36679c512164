# One zone is the clock majority of nodes in another zone

**Found by** a model-labelled tester, on real processes.

**Symptom.** With 24 machines in three zones, the loss of one zone failed 30 of 200 keyed writes, although every shard took plain writes. With 65 machines in five zones,
wrong wall clocks in one zone deleted 18 of 200 records a day early, and 18 keyed increments applied twice.

**Cause.** `MapFollower::update_clock_sources` fills a node's set of 15 clocks with the next node ids, whatever their zone. `tandemkv configure` numbers the nodes in the order of its list.

**Fix.** A node's set of clocks is balanced over the zones; see [bug-minority-of-clocks](minority-of-clocks.md).

**Tests.** `ClockPeersTest`, and `tests/reproductions/one_zone_is_clock_majority.py`.
