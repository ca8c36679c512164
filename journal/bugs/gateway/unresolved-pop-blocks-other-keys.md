# A pop that waited for its outcome stopped the pops of its other keys

Found by a model-labelled tester, before a release had it: `unresolved_pop_blocks_healthy_queue.py`, which is also its test.

**How it showed.** While the commit of `BLPOP urgent normal` waited for a lagging shard, every `BLPOP normal` got `TRYAGAIN`, although that list had an item on a healthy shard.

**Cause.** The pop stayed the first waiter of all its keys during [the wait for its outcome](blocking-pop-loses-item.md).

**Fix.** It leaves the queues when that wait begins, since no attempt follows. There is no cost.
