# A new leader refuses the loads that fill its cache

In the second [rehearsal](../../measurement/rehearsal.md), a host took 70% of a leader's time. The leader handed over, to a replica that was not its successor and so had no cache.
That replica loaded 5,700 accounts, most of them in one second, and refused 507 requests with `load_queue`, because its oldest load had waited for 100 ms. The requests had 2 s.

The limit of 100 ms is for a standing queue, which only refusals can end. This queue ends when the records in use are loaded. So for 3 s after an election, a node applies only the other limit, a quarter of the request's timeout.
A node whose disk is really overloaded then answers up to 400 ms later for those 3 s.

Warming the target first, as a move for balance does, would keep a faulty leader in office for seconds. A cache on every follower would multiply the memory by 2.5.

`LoadQueueScenario` has both cases.
