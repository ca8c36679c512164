# Fences

## Problem

A write that got `INDETERMINATE` from one gateway [took effect after `SESSION FLUSH` on another](../bugs/gateway/flush-misses-write-of-other-gateway.md), which lists four designs that failed.
Only the first gateway knows the write's id and shard, and it may be unreachable. `restore`, `import` and `delete-prefix` had [the same problem](../bugs/backup/late-restore-request.md)
with the requests of an interrupted command, and their own mechanism: a counter record per shard, and a condition in each write.

## Design

Rules R10 and R11. A fence is an empty log entry. An attempt carries a commit index that its client knew when it sent it, so every fence that is requested later has a higher index, without any clock.
The index is a header field: it enters no fingerprint, and a refusal stores no outcome. Those two were what broke the counter for keyed writes.
Native clients omit the field, so their requests keep their bytes. The tools use the same fence, and their counters are deleted.

| Other option | Why not |
|---|---|
| An expiry time on each write | The promise would depend on clocks |
| Ask the other gateways | It fails for ever once one has died |
| A fence that only the leader tests | A failover replays the write from the witnesses (`R10_replay_ignores_fence`) |
| A new view as the fence, since that already drops witness records | A pending view turns off the fast path of native clients |
| No interval between fences | A write with a delay of 100 ms never completes beside a fence every 10 ms (`R11_no_interval`) |

## Where the first plan was wrong or silent

All were found by reading, before the code ran. The last two have no automatic test.

| Plan | Defect | Now |
|---|---|---|
| "A complete write precedes the fence in the log, so a replay skips none" | A leader under D7 serves before it has replayed. Its fence would make the later replay discard an acknowledged write | That leader refuses fences |
| A flush needs one round of fences after its connection was accepted | A pool can send the flush on an older connection that has already had its round, even to the same gateway | `SESSION FLUSH` and `SESSION EXPORT` need a round that starts after the command. `WAIT` keeps the cheaper rule: Redis defines it per connection, and programs send it after every write |
| The field is the known index, and is absent for native clients | A client that knows no index would send 0, and never be fenced | It is the index plus one |
| "The client repeats the attempt" | Through the witnesses, the repeat would be accepted for the first attempt's record, complete, and be skipped by a replay | It skips the witnesses, as every retry does |
| Nothing on witnesses at cluster version 3 | A candidate of 0.3.3 aborts on a witness record with an unknown field. Without the field, the record would pass a later fence | Witnesses reject such attempts, so a new gateway's writes take the slow path until version 4 |
| Delete the export's strong reads, and the flush's wait for its host's writes | At version 3 a new gateway would then give wrong answers that 0.3.3 did not | A shard that refuses the fence is read strongly. The flush still waits for its host's writes, with the code that conflicting commands need anyway |
| The tools use the fence | At version 3 they would have none | They refuse to run |
| The client keeps the highest index | After a copy of the cluster is put back, that index can exceed later fences | It starts again at 0 in each term, which costs one repeat per failover |

One round at a time would make a flush wait for two intervals, and in an outage for two timeouts. Rounds therefore overlap, 50 ms apart.

## A bug that only real processes showed

In a rolling upgrade from 0.3.3, with six writers and three loops of flushes, two flushes timed out after 2.3 s without any election. The first guess, the machine's load, was wrong.
Waiting requests were woken only at the first tick after the interval. A request that arrived between the interval's end and that tick appended the fence itself and began the next interval,
so the waiters stayed for another one. Loops of flushes repeat with that very period, and hit the window again and again. Every append now wakes the waiters (`R11_waiters_miss_fence`).
Three further upgrades, of three nodes on a busy machine, had no failure in about 250,000 writes and 1,000 flushes each. At version 4, the median flush took 230 ms, and the slowest 316 ms, or 460 ms while leaders changed.

## What a fence cannot do

A command that has not been answered is not given up: it can be on its way to a gateway, or that gateway repeats it. This includes the earlier send behind
"not executed, but an earlier send may have been applied". Only a repeat with the idempotency key settles those.
Gateways and commands of 0.3.3 send no index, so no fence applies to them.

## Reasons for the rules

- **R10** Only its sender knows the id of an indeterminate write, and that may be unreachable. A fence stops the write without the id. A write that ran precedes the fence in the log, so F2 skips no complete one.
- **R11** A client may know the index of an earlier fence. Continuous fences would starve the writes, and one before a replay would discard complete writes.
