# Review of fitness, admission, the runtime and their tests

Model-labelled. A reviewer who wrote none of it read the changes since 0.2.0 in `src/node`, `src/runtime`, `src/net`, `src/cli`, `src/backup` and `src/common`,
in the C and Python clients, in admission, slices, wait queues, disk limits and scrubs, and the fixes of the [transaction review](transaction-review.md).
Another model read `election`, `membership`, `progress_tracker`, `snapshot_*`, `fair_queue`, `request_gate`, `leader_balancer` and `cache_warmer`, and found no defect.

## Findings

Each test failed before its fix.

| Input | Result | Fix |
|---|---|---|
| A client's requests of 4,096 operations and 1.2 MiB are postponed, and another client saves 1 MiB | The save got `overloaded`. Requests were paced by operations or bytes, but got their memory pool by bytes alone | One predicate decides both |
| A Python program closes its client and exits | The last callbacks never ran, since their thread ended with the process. The same queue has the report of the writes that are lost during the close | `close` waits for that thread, for up to 2 s |

## Changed tests

| Test | Verdict |
|---|---|
| `PostponedRequestsDoNotFillWaitQueue`, removed | **Weaker.** Its successor covered only requests above 1.25 MiB, and so missed the first finding. A second case was added |
| `CapsPendingBytesOfNode`, removed | **Weaker.** Only a shard's cap was left. Restored with eight shards |
| `FlushesUrgentShardWithinWindowWhileWalIsBusy`, removed | **Weaker.** Restored as a scenario, with a mutation. A first version with strong writes passed that mutation, since each entry also schedules an ordinary flush |
| `test_nodes_in_separate_namespaces_share_no_core`, new | It passed if no loop was pinned. With five cores it now requires three pinned loops |
| `cpu_overload`, `DoesNotTakeLackOfCpuForSlowDisk`, and the two tests of a minority's full disk | The old ones required the behavior that was the fault. The new ones are as exact |
| Scenarios that used the five removed settings | Derived limits reach the same branches. Two of them now bound undelivered entries, not unacknowledged ones, as the window does |
| `StallScenario` | The durations follow the new charge, which is about a sixth for one record. The load that starts pacing is stricter |
| `limited_links` | It permits transfers of other shards. One of the limited shard, or any election, still fails it |
| `extreme_requests` and its script | Stricter: default settings, and each case to its end |
| The simulator loses no result record | Right. A later entry may delete that record before any scrub |
| The simulator confirms the placement itself (V9) | Sound, and only without a metadata shard. The other seeds run the real read |
| The simulator's bound on expiry errors | Unchanged for earlier faults. It exempts a suspension with one replica or beside a client's clock fault, which the manual now says |
| The wire fuzzer | As strict: a prefix that is no longer than the input must decode to the same value. Its fixed seed makes every run start with the same inputs |
| The next release's frames; the repeated setup of the cpuset test | The assertions are unchanged. No test runs a node of 0.2.0 beside a current one |

## Mechanisms

A type in `src/` counts if it decides, by a time, a rate, a size or the load, that work runs later, runs together with other work, or is refused.
Waits for correctness, timeouts, leader placement, merge planning and log limits do not count. A nested type counts with its owner.

| In | Count | Types |
|---|---|---|
| Both | 31 | `AdmissionControl`, `RequestGate`, `MemoryBudget`, `SlicedRequests`, `EffectQueue`, `LockIntents` (was `WriteIntents`), `CommitNotices`, `ExpiryScanner`, `SnapshotLimiter`, `Pacer`, `RequestBatch`, `ReplicaSet`, `Checkpointer`, `DiskLimiter`, `DiskSpace`, `ScrubWorker`, `WalCatchUp`, `WriteThreads` (was `WriteThread`), `FlushSchedule`, `SendWindow`, `AppendStream`, `GroupCommit`, `ConnectionLimiter`, `InputScheduler`, `InboundMemory`, `SendLimiter`, `LinkSet`, `SetupQueue`, `InputQueueGauge`, `ClientContext`, `BatchLoader` |
| Only 0.2.0 | 7 | `ClosedLoopDetector`, `LoadPacing`, `SubmissionBatcher`, `SliceScheduler`, `StallPacer`, `WaiterScheduler`, and `FollowerLink` for its window |
| Only 0.3.0 | 12 | `FairQueue` (it was a plain round-robin container), `WorkScheduler`, `ExpiryRate`, `CheckpointPacer`, `BatchBuilder`, `SlowWriteDetector`, `BatchTimer`, `SendSchedule`, `BatchQueue`, `PollHistory`, `SocketMemory`, `CacheWarmer` |

**The count rose from 38 to 43, and the target of 20 is missed.** An earlier review counted 33 in 0.2.0, and left no list.
Three schedulers became two, and three batching rules became one in three types. Checkpoints, sockets and warming got new mechanisms.
The settings fell from 37 to 32.

### The recount

A second model-labelled count, by a reviewer who wrote none of these classes, uses the narrower standard of that earlier review: a class counts if its own job is to
delay, pace, refuse or batch work, or to hold work that waits for capacity. A class with another job does not count, even if it has such a rule. The standard was fitted to give 33 at `bd0ad7b`.

| In | Count | Classes |
|---|---|---|
| Both | 21 | `AdmissionControl`, `RequestGate`, `FairQueue`, `SlicedRequests`, `WaitQueues`, `LockIntents`, `CommitNotices`, `ConnectionLimiter`, `InputScheduler`, `RequestBatch`, `DiskLimiter`, `Probation`, `FlushSchedule`, `SendWindow`, `AppendStream`, `GroupCommit`, `WriteThreads`, `PollingPolicy`, `MemoryBudget`, `InputQueueGauge`, `RecordLoader` (was `BatchLoader`) |
| Only `bd0ad7b` | 12 | `WaiterScheduler`, `SliceScheduler`, `StallPacer`, `SnapshotLimiter`, `SendLimiter`, `InboundMemory`, `SetupQueue`, `LinkSet`, `LoadPacing`, `Pacer`, `ClosedLoopDetector`, `SubmissionBatcher` |
| Only `19a83a5` | 5 | `WorkScheduler`, `BatchQueue`, `BatchTimer`, `CheckpointPacer`, `KeyQueues` |

**26 remain of 33, so the target of 20 is missed.** It would be 24 without `RequestGate` and `DiskLimiter`, which now only carry out or derive the decisions of others.
Five of the twelve were merged into other classes with their rules: `SnapshotLimiter`, `SendLimiter`, `InboundMemory`, `SetupQueue` and `LinkSet`. So the rules fell by less than the classes.
The table `[settings]` has 34 keys: five of the 37 are gone, and the history of changes has added two.

## The tests of the faults of 0.2.0

| Fault | Test |
|---|---|
| A resent `HINCRBY` after dropped packets | `test_retransmission_of_a_closed_connection_has_no_effect` |
| A deleted item reappears | `test_first_send_that_arrives_after_later_writes_has_no_effect` |
| go-redis with a used pool | `test_trade_that_is_resent_on_a_used_connection_leaves_one_owner`. None runs go-redis |
| `RESENT` without a fault | `test_identical_writes_with_a_connection_for_each_are_applied`, `test_write_that_follows_a_read_does_not_refuse_later_connections` |
| A gateway restarts under 3,000 connections | `test_restart_under_thousands_of_identical_writes_refuses_none` |
| One shard fails all writes of a host | `test_unavailable_shard_fails_only_its_own_writes` |
| Slow causal `HSET` | `test_command_is_one_request`; `time_gateway.py` measures it |
| A suspended leader | `HidesExpiredRecordAtLeaderThatResumesFromSuspension`, `test_leader_hides_expired_records_after_its_clocks_stood_still` |
| A stall before `recv` | `CountsTimeToLiveFromAfterStall` |
| A range tombstone | `AppliesRangeDeletionOfFullyCompactedDatabase` |
| A stray `CURRENT` | `RefusesOldFilesInConvertedStoreWithoutChange` |
| Snapshots fill a disk | `test_node_rebuilds_within_its_space_while_writes_continue` |
| A small added node | `test_added_node_gets_only_the_replicas_that_fit` |
| A slow backup | `test_slow_reader_of_snapshot_fails_before_writes_do`. It repeats refused writes, so it does not show that none is refused |
| A file system for the WAL | `test_small_file_system_of_wal_does_not_limit_store` |
| No inode; ENOSPC of a sync | `test_lack_of_inodes_counts_as_full_disk`, `test_enospc_of_sync_counts_as_full_disk` |
| Hung reads | `test_backup_and_comparison_end_while_reads_of_one_node_hang`, `RebuildLimitScenario` |
| An old map | `OldMapScenario` |
| A cold node wins all shards | `RestartedNodeIsWarmWhenItsNeighborFails`, `SpreadsShardsOfOneOrTwoFailedNodesEvenly` |
| Returning leaderships | `ReturningLeadershipsMakeNoRequestWaitForDisk` |
| Pauses in turn | `BalanceReturnsWithinSeconds` |
| 20 ms in every 100 | `NodeThatIsShortOfCpuShedsItsLeaderships`, `cpu_quota` |
| Overload rolls back writes | `uplink_overload`, `KeepsLeadingIfItsCacheFillsFirstOnEquallySlowStores`, `BoundsWalWhileStoreStalls`. None runs 900,000 operations/s |
| Five nodes on one core | `saturated_loops`, `alert_tests.yml` |
| `backlog` after the load | `ReleasesReplayMemoryWithEachStoredShard` for the cause. None runs the input |
| One importer | `SlowsOnlyTheWriterThatOutrunsTheLeadersStore`, `SlowsOnlyTheWriterThatOutrunsAMajorityOfStores` |
| A slow rebuild | `ReadsSnapshotWhileStoreWritesCheckpoint` |
| Lists on 512 MiB nodes | `extreme_requests_on_small_nodes`, `test_resident_memory.py` |
| Extreme requests | `extreme_requests`, `StallScenario`. Only `extreme_requests.py` measures the p99 |
| Slow expiry | `DeletionKeepsUpWithCreationOnEveryShard` |
| A changed cpuset | `test_threads_follow_the_cores_of_the_process`. It changes affinities, which cannot cause the abort. None uses a real cpuset |
| Separate namespaces | `test_nodes_in_separate_namespaces_share_no_core` |
| Socket and machine memory | `test_socket_buffers_stay_within_their_share`, `test_node_refuses_more_memory_than_its_machine_has` |
| jemalloc | `test_programs_run_with_a_preloaded_jemalloc` |
| A passphrase | `test_reload_refuses_a_key_with_a_passphrase_without_a_prompt` |
| Python's options | `test_on_warning_gets_slow_requests` |
| Another wire version | `test_wire_version.py` |
| A conflict as `INDETERMINATE` | `test_lock_conflict_is_not_indeterminate`. `ROLLEDBACK` no longer exists |
| A half-close | `test_commands_before_a_half_close_are_answered` |

`make faults` runs `cpu_quota`, `uplink_overload`, `saturated_loops` and both extreme scenarios. CI does not.

## Limits in the manual

One paragraph still described the old map's defect, and was removed. No limit describes a duplicate effect under default settings.
These come closest to a wrong answer or an unreported loss:

- A deadline can be enforced up to 1 s late, plus the drift, while the leader's own clock is wrong.
- A suspended leader needs a peer, and a current client with a running clock. The manual puts other suspensions outside the fault model.
- Nobody is told of lost causal writes if their client has died.

## Left as it is

These come from reading, and were not reproduced.

- Only the node that failed last is on probation. Two nodes that fail in turn reset each other's count, so both get their leaderships back.
- A peer of 0.2.0 reports no load, and counts as idle. On one overloaded machine, the first upgraded nodes can call themselves `short_of_cpu`.
- A node that fails silently while its links are congested is replaced only after up to 30 s.
- The check of `memory_bytes` omits the pool of paced requests, 1/64 by default.
- Writes of up to 1.25 MiB that wait for the write rate share a pool with saves. An importer with half of `max_waiting_bytes` in flight fills it.

## The last changes of 0.3.0

Model-labelled. A reviewer who wrote none of them read the changes from `f31ca45` on, and used the commands of the new features.

| Input | Result | Fix |
|---|---|---|
| 50 clients lose their leader at once, and all but one have a timeout of 400 ms | The followers checked one client's report. When it stopped waiting, the others stayed silent for 2 s, and the last request timed out, in 40 of 40 seeds | Unchecked reports back off in steps. The bound on the messages to a slow leader's followers still holds |
| One client reaches one follower, and `tick_interval` is 150 ms | Its reports displaced each other, so the unreachable leader stayed | The followers' interval no longer depends on the tick |
| `changes --since 1h` after an upgrade from 0.2.0 | The earlier writes were omitted without a gap, since an index entry without a time counted as early | Such an entry starts no search |
| `--loop-core` | The stolen time stayed at its average since the boot | It is sampled in both modes |

| Changed test | Verdict |
|---|---|
| `test_node_rebuilds_within_its_space_while_writes_continue` | **Weaker.** No case required both the deletion of an old copy and a healthy cluster under writes. A new case with four shards does, and passed 33 of 33 runs. With three shards that requirement failed in 2 of 9: on a disk with 62% of live data, the last snapshot's estimate can exceed the free space for as long as the writes last. That remains |
| `test_nodes_in_separate_namespaces_share_no_core` | It failed once nodes read the stolen time, since its `/proc/stat` lacked that column |
| `test_socket_buffers_stay_within_their_share` | As strict: the same bytes and assertions |
| Three scenarios of the feature level, `CountsTimeToLiveWithoutClientsClock`, `NothingMovesIfOwnWorkExplainsShortageOfCpu` | As strict. The first still reach an unknown level, and the last now keeps its load |

From reading, and left as it is: for 15 s after a lasting congestion, a silent failure of that link's peer takes 5.4 s longer to detect, and H4 is off if most links were congested.

The later changes to snapshots, the store's batches, the shrinking of large records and the history's times and gaps were read too, with no finding, and 6,000 new seeds passed on them.
They loosened no test. A batch that extends the oldest run cannot overlap a concurrent merge, since each step of that ends at or before the group's end at its start.
