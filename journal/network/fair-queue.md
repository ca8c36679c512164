# One fair queue, one reservation call and one window

## Problem

At `bd0ad7b` each symptom of overload had a mechanism: `StallPacer`, `WaiterScheduler`, `SliceScheduler`, two backlog queues and two round-robin queues per shard,
seven calls that could refuse a request, and three windows for a replicated byte. They failed in these ways:

| Load | Result |
|---|---|
| A full backlog | Writes waited in arrival order until their timeouts, so an importer's queue stopped the players |
| Extreme requests beside fewer than 5,000 requests/s per node | No pacing. Unpaced, they raised the players' causal p99 from 1.4 to 15 ms |
| The same unpaced on nodes of 512 MiB | 119,544 operations of players failed in 90 s |
| A save of 1 MiB | It was charged with its effects, and delayed every sliced request of its connection |
| 36,000 new records with a time to live per second | A node scanned 8 KiB of its index per tick, and its first shards took all scans |

## Design

`FairQueue` holds every request of a node that waits for capacity, and `RequestGate::reserve_capacity` is the only way into it, apart from a request for a turn.
`WorkScheduler` bounds an iteration's deferred work. Five settings are gone.

| Option | Verdict |
|---|---|
| A token bucket per node, with a fair order behind it | Not built. An importer's request puts the bucket in debt, and a player at the head of the queue waits for that |
| One debt in units of time, for write bytes and stalls together | Not built. The write rate falls towards 0, so a debt would outlast the rate's recovery |
| Paying before a request runs | Not built. A request of 16 MiB could never pay within its timeout |
| A debt per flow and resource, repaid max-min each tick | Chosen. A client that opens a connection per request evades it, and meets only the hard limits |
| Refusing whatever has waited for 100 ms | Not built. An importer with 16 requests in flight would get errors, which help nobody |
| Limiting a standing queue to what it served in 100 ms, but at least 64 | Chosen. It also refuses a part of a single long burst: 0 to 879 of 2,000 list reads that had all succeeded before |
| Bounding the backlog of uncommitted entries by its age | Not built. Causal writes must continue through a lag of 100,000 entries. So strong requests behind such a lag still time out |
| A window reply that waits for the follower's sync | Not built. The window would take a slow disk for a long route |
| A flag in the window's reply | Chosen. `SendLimiter` still bounds the copying of one iteration |

## Measurements

An 8-core VM, three pinned nodes, 16 shards and `peak.toml` at 50,000 operations/s, unless stated. Each figure is one run.

| | Before | After |
|---|---|---|
| Loop time per operation of five nodes at 900,000/s of a virtual clock, with the builds alternating every 85 ms | 7.75 µs | 7.60 µs, which is within the noise |
| Other shards' causal p99 while a throttled shard catches up, without the window per follower | 3.1 ms | 4.1 ms |
| Records deleted per second by five nodes, in minutes 3 to 6 of `expiring_records`, on a shared machine | 28,800 | 34,400 |
| Records not yet deleted after 3 and 6 minutes | 2.9 and 4.2 million | 1.5 and 1.7 million |

A record reaches the expiry index with a checkpoint, so deletion follows creation by 45 s or so. Beside `bulk_import.toml`, no operation of 20,000/s of players failed, and
their causal p99 was 1.2 ms with 4 GiB and 1.1 ms with 512 MiB. The importer wrote 250 and 155 MB/s.

### Stalls

A profile cut the loop's samples into iterations, and summed the time beyond 0.5 ms in each.

| Request | Time beyond that | Charge before | Charge now |
|---|---|---|---|
| 4,096 small writes to one record | About 0.6 ms at the leader | 2 ms | 0.4 ms, after two repeated passes were removed |
| 4 MiB, on nodes of 512 MiB | About 65 ms at the leader and 27 ms at a follower, mostly page faults and copies | 18 ms | 18 ms |
| The same, while mimalloc keeps freed memory for 20 s | About 25 and 12 ms | | |

Keeping freed memory raised the peak of small nodes from 335 and 339 to 430 and 466 MiB beside 120 writers of 8 MiB. So only nodes of 3 GiB or more do it.

### Every extreme case to its end

With default settings, the 13 cases took 11 minutes, of which `long_list_names` took 6. No run had an election or a failed operation of a player.
The VM lost up to 3 cores to its host, so the p99 is also given for the seconds in which it lost at most 0.15. **These runs do not show the limit of 2x.**

| | 4 GiB | 512 MiB | Small shape, 512 MiB |
|---|---|---|---|
| Peak resident memory, MiB | 1,241 | 503 | 388 |
| Causal p99 before and after the cases, ms | 1.2, 15.4 | 1.3, 3.3 | 5.6, 5.6 |
| Beside the cases | 0.4 to 13.3 | 1.2 to 26.6 | 1.8 to 13.3 |
| Alone, in those seconds | Not recorded | 1.2 | 1.2, from 2 s |
| Beside the cases that had such seconds | | 0.6 to 1.5 (9 cases) | 1.2 to 2.6 (10 cases) |

The small shape is five unpinned nodes, 5 shards, and 11,250 operations/s from 2,000 clients. The second run still kept freed memory, and both runs with 512 MiB still
adopted large results (see below). Those are now copied and therefore paced: `largest_prefix` takes 63 s instead of 24, and `repeated_prefix` should take 6 minutes.

## Failures and wrong guesses

- **A sliced write could wait for ever.** Its turn creates cells, which filled a tiny cache, so its second run from the top met the limit and discarded the evaluation.
  Three of 3,000 seeds found that. It is now admitted once.
- **Nodes of 512 MiB reached 737 MiB** in one run and 514 MiB in another, where the cache had twice its limit. A scan cannot release the cells of a record that has an unwritten store batch, and paced
  checkpoints keep batches open for long. The scan now waits for the batch.
- **Players were refused during `full_lists`, which was not the cause.** The previous case ends with one entry that deletes 393,000 slots with names of 1 KiB. The next checkpoint wrote those 400 MB
  in 3 to 5 s, half or more of it waiting for merges, and the write rate reached 0. The store now charges batches by their stored size. The root remains: the pacer does not see slot deletions, and one entry
  can imply any amount of them. Deleting slots in paced entries needs a durable record of what is left, and was not built.
- **A postponed request of 16 MiB filled the memory for large waiting requests**, and a player's save was refused. Paced requests now have their own pool.
- **Letting small nodes adopt a result's buffer** saved the copy of a large read, but the buffer's capacity of 32 MiB made a second read fail. It was reverted.
- **The p99 seemed to follow the cases**, up to 13 ms beside `huge_record`. It was 15 ms after the last case too. In the next run it followed the VM's stolen CPU time.

Parts of transactions are charged for stalls but never wait, since the other parts hold locks. So very large requests over several shards are not paced.

## What is left

The author's model-labelled count finds 30 classes whose job is to delay, pace, refuse or batch, where the same criterion finds 33 at `bd0ad7b`.
An [independent count](../testing/availability-review.md) with a wider criterion finds 43 and 38.

| Directory | Classes |
|---|---|
| `shard` | `AdmissionControl`, `RequestGate`, `FairQueue`, `WorkScheduler`, `SlicedRequests`, `WaitQueues`, `ExpiryRate`, `SnapshotLimiter`, `LockIntents`, `CommitNotices` |
| `net` | `SendLimiter`, `SendSchedule`, `InputScheduler`, `InboundMemory`, `ConnectionLimiter`, `SetupQueue`, `SocketMemory` |
| `worker`, `node` | `RequestBatch`, `DiskLimiter`, `CheckpointPacer`, `Probation` |
| `raft`, `wal`, `store` | `FlushSchedule`, `SendWindow`, `GroupCommit`, `SlowWriteDetector`, `WriteThreads` |
| `common`, `runtime`, `client` | `Pacer`, `BatchTimer`, `PollingPolicy`, `InputQueueGauge` |

### Later removals

| Removed | Replacement |
|---|---|
| `Pacer`, `ExpiryRate`, the rates of `ScrubWorker`, `WalCatchUp` and `SnapshotLimiter`, and `CacheWarmer`'s test for a busy store | One table of activities in `WorkScheduler` |
| The quota per shard in `SlicedRequests`, and that per attempt for expiry | One quota per node |
| The rate limit of retries in `ClientContext` | None: each retry has a backoff, and the window now covers transactions |
| `SendSchedule`, `SocketMemory` | `BatchTimer` holds the deadline, and `InboundMemory` makes one pass for both kinds of memory |
| `SendLimiter`, `PollHistory` | The first only moved into `BatchQueue`. A simpler rule in `ClientRuntime` replaced the second |

By the independent criterion, 36 of those 43 remain, with `ClientRuntime`. **The target of 20 is missed.** None of these changes was timed by itself.

### A last round

| Removed | Replacement |
|---|---|
| `SnapshotLimiter` | Its permits and its receiver's pause are `WorkScheduler`'s. `AdmissionControl` admits snapshots beside requests and entries, with the same `Reservation` |
| The checkpoint timer of `DiskLimiter` | A short disk lowers `CheckpointPacer`'s interval |
| The shares and waits that `RequestGate` chose | `AdmissionControl::reserve_capacity` returns one verdict |
| `InboundMemory` | `ConnectionLimiter`, with one call per step of a connection's life. Its rules are unchanged |
| `SetupQueue` | Only moved: its order into `InputScheduler`, and its timeouts into `ConnectionOpener` |

The [independent recount](../testing/availability-review.md), by the criterion that gives 33 at `bd0ad7b`, finds 26. **The target of 20 is still missed.**
Further merges would put several jobs into one file without removing a rule, so they were not made. None of these changes was timed.

The steps that no slice divides took about 1 ms for 4,096 writes, and 25 ms in all for 4 MiB. The charges of U7 follow from that, and a
connection's debt is at most 20 s of its share.
