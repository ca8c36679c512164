# An overload that returns after a brief congestion deposes the leader

Found by 30 runs of `uplink_overload`, three at a time, on a machine with a load of about 110 on 32 cores. One run had 8 elections, and lost no write.

**Cause.** The starved generator stopped about 2 s into the overload, and sent 30,000 requests at once 6 s later. The links keep a longer timeout after a congestion only if it has lasted 2.7 s. That this one was shorter is inferred from the generator's timeline.

**Fix.** A queueing delay above `failure_timeout` that lasts for as long also keeps the longer timeout.

**Failed attempts.** Pausing the generator 0.2 to 2.2 s into the overload did not reproduce it in 5 runs; a pause after 0.05 s did, in its one run. With the fix, that passed 6 of 6 runs. Simply lowering the 2.7 s would slow the failover after every mild congestion, which `KeepsLeaderOnCongestedLinksAndReplacesItOnIdleOnes` forbids.

**Limit.** If a queue of seconds builds up between two heartbeats, with no earlier congestion, the peers see exactly what a partition shows. No rule can keep that leader and still replace a cut-off one in time. That is a [known issue](sudden-link-delay-causes-failover.md).

**Cost.** A silent failure within 15 s of such a congestion is detected 5.4 s later.

**Test.** `KeepsLeaderIfBriefSevereCongestionReturnsAfterLull`, and `tests/reproductions/burst_on_slow_uplink_deposes_leader.py`, which depends on a race.
