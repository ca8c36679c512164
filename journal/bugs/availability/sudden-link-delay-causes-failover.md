# A sudden delay of a link causes a failover

**Open.** Found by a model while it fixed [a related failover](brief-congestion-deposes-leader.md).

**Is it a bug?** [flow-control-rules.md](../../../docs/flow-control-rules.md#failure-detection) states the behavior, but 0.2.0 promised without that exception that overload and slow links cause no election. So it counts as one.

**How it shows.** Proxies in front of three idle nodes raised their delay from 0 to 1 s at once, and lost no byte. The terms of three shards rose by 9 in all. With the same delay reached within 10 s, none rose.
As in any failover, unconfirmed causal writes can be lost, which their clients are told.

**Cause.** A link's timeout grows only by the delay that its heartbeats have measured. Until the first late heartbeat arrives, a peer sees exactly what a partition shows.

**Why it has no fix.** Any timeout is exceeded by some jump, and a longer one delays each failover from a dead machine by as much. `failure_timeout` is that choice.

**Test.** `tests/reproductions/sudden_link_delay_causes_failover.py`, which is expected to fail.
