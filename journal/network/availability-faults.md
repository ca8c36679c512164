# The availability faults of 0.2.0, and their tests

## Problem

0.2.0 had 24 inputs with which one replica stopped a shard, or one task a node. Each needs a test, and a result on the current code.
Names with underscores and without `test_` are scenarios of `tests/faults`, which CI does not run. Those ran at `3e87702`, on an 8-core VM.

| Input | Test | Result |
|---|---|---|
| Snapshots fill a returning node's disk | `test_node_rebuilds_within_its_space_while_writes_continue` | Passes |
| A small node is added | `test_added_node_gets_only_the_replicas_that_fit` | Passes |
| Overwrites during a slow backup | `test_slow_reader_of_snapshot_fails_before_writes_do` | Passes. It now overwrites a third of the data without a retry |
| The WAL has its own file system | `test_small_file_system_of_wal_does_not_limit_store` | Passes |
| No inode; ENOSPC of a sync | `test_lack_of_inodes_counts_as_full_disk`, `test_enospc_of_sync_counts_as_full_disk` | Pass |
| A backup beside hung reads | `test_backup_and_comparison_end_while_reads_of_one_node_hang`, `RebuildLimitScenario` | Pass |
| A leader with an old map | `OldMapScenario` | Passes |
| A cold node wins all shards | `RestartedNodeIsWarmWhenItsNeighborFails`, `SpreadsShardsOfOneOrTwoFailedNodesEvenly` | Pass. [scale-runs](../measurement/scale-runs.md) has real machines |
| Leaderships return after a power loss | `ReturningLeadershipsMakeNoRequestWaitForDisk` | Passes, in the simulator only |
| Four nodes pause in turn | `BalanceReturnsWithinSeconds` | Passes |
| A node runs for 20 ms in 100 | `NodeThatIsShortOfCpuShedsItsLeaderships`, `cpu_quota` | Pass, with a handover after 1.9 s. `cpu_quota` failed once on a machine whose other work starved all nodes |
| Overload rolls back writes | `uplink_overload`, `KeepsLeadingIfItsCacheFillsFirstOnEquallySlowStores`, `BoundsWalWhileStoreStalls` | Pass; `uplink_overload` in 30 of 30 runs. **900,000 operations/s on a saturated disk were not run** |
| Five nodes on one core | `saturated_loops`, `alert_tests.yml` | Pass |
| The peak directly after a bulk load | `peak_after_load`, which is new, and `ReleasesReplayMemoryWithEachStoredShard` | Pass |
| One importer | `SlowsOnlyTheWriterThatOutrunsTheLeadersStore`, `SlowsOnlyTheWriterThatOutrunsAMajorityOfStores` | Pass |
| A rebuild on 512 MiB nodes | `ReadsSnapshotWhileStoreWritesCheckpoint` | Passes. It tests the cause; the rebuild was not timed again |
| Lists on 512 MiB nodes | `extreme_requests.py`, `test_resident_memory.py`, `SlowsOnlyTheDeletionThatOutrunsTheStore` | [Below](#extreme-requests) |
| Extreme requests to their end | `extreme_requests.py`, `StallScenario` | [Below](#extreme-requests) |
| 36,000 expiring records a second | `DeletionKeepsUpWithCreationOnEveryShard` | Passes. Real nodes [deleted 34,400](fair-queue.md#measurements) |
| A changed cpuset | `test_threads_follow_the_cores_of_the_process` | Passes. It changes affinities, not a real cpuset |
| Separate network namespaces | `test_nodes_in_separate_namespaces_share_no_core` | Passes |
| Socket and machine memory | `test_socket_buffers_stay_within_their_share`, `test_node_refuses_more_memory_than_its_machine_has` | Pass |
| jemalloc | `test_programs_run_with_a_preloaded_jemalloc` | Passes |
| A key with a passphrase | `test_reload_refuses_a_key_with_a_passphrase_without_a_prompt` | Passes |

## A lull in an overload

`uplink_overload` failed 4 of 14 runs at `a5be228`. In each, the busy machine had delayed the generator by 5 to 15 s. In the two that were read, the uplink's queue had drained meanwhile.
The links' timeouts followed only the last heartbeat, so they were back at 0.5 s when the clients' backlog filled a queue of 3 s at once.

| Option | Verdict |
|---|---|
| Blame the generator | No: game servers also pause, and so do the clients' windows |
| Let every extension decay slowly | Not built. Each pause of a process would slow the next failover |
| Keep 5.4 s for 15 s after a congestion of more than 2.7 s | Chosen. A silent failure in those 15 s is detected 5.4 s later |

## Extreme requests

`extreme_requests.py` ran all 13 cases to their end, with default settings, once per column. No run had an election.

| | 4 GiB, three nodes, 30,000/s | Small shape, 4 GiB | 512 MiB, three nodes, 30,000/s |
|---|---|---|---|
| Peak resident memory, MiB | 1,201 | 1,211 | 491 |
| Failed operations of players | 0 | 0 | 33,357 |
| Causal p99 before and after all cases, ms | 3.1, 33 | 74, 2.8 | 3.3, 4.6 |

The machine's other work set the p99 in these runs, as the last row shows, so they say nothing about the limit of 2x.

- **Players got `backlog` whenever a large record was deleted.** The steps of a deletion (X4) are control entries, which ignored the write rate. Their tombstones outran a
  checkpoint on the busy disk, until the node took no writes. They now pay that rate as one flow, by the memory that they dirty.
- **One generator thread cannot serve 2,000 clients on a busy machine.** A first run of the small shape was 2 s late, and its clients refused 5 million requests. Its gaps probably also ended the pacing, since
  `long_list_names` took 42 s instead of 359. The script now has four threads, and prints the generator's delay.

The runs after that fix were on VMs of 5 to 8 cores. None had an election.

| Shape and cases | Causal p99 alone, ms | Its highest growth | Failed | Peak MiB | Stolen cores |
|---|---|---|---|---|---|
| Small, 4 GiB; all | 7.7 | 1.3x | 0 | 1,189 | 1.9 |
| 512 MiB; `repeated_prefix` | 9.2 | 1.2x | 0 | 363 | 0.9 |
| 512 MiB; `long_list_names`, `full_lists` | 1.5 | 6.7x | 0 | 444 | 0.8 |
| 512 MiB; all but `repeated_prefix` and `long_list_names` | 2.3 | 12x | **3,302** | 462 | 0.1 |

The deletion of `huge_record` was a wrong guess for the last row. Traces of the backlog showed three causes, of which `32c6529` fixes two:

- A follower counted a write of 16 MiB twice in its replay memory, reached a backlog ratio of 0.98, and refused writes to its own shards. It now reaches 0.76, with no failure in three runs of `largest_values`, against 814 and 2,071.
- A growing record could shrink only between checkpoints, and its own size made them consecutive. Dirty bytes reached 120 of the leader's 128 MiB, which evicted the players' records. They now stay near 70 MiB.
- [Open](../bugs/availability/large-deletion-refuses-other-writes.md): a checkpoint stays at one shard while it writes the 3.2 million deletions of `full_lists`, and the players' writes fill the backlog. That took 3.5 s and reached a ratio of 0.77.
  It is the likely cause of 35,128 failures in one untraced run that was starved of CPU.

After both fixes, two runs of those 11 cases failed no operation, with peaks of 433 and 430 MiB, and so did one with 4 GiB.
**The limit of 2x is missed.** On the only quiet VM, the causal p99 rose from 0.42 ms to between 1.4 and 3.8 ms beside nine of them. The ratios below 2x above come from noisy baselines.

## Three intermittent tests

| Test | Cause | Fix |
|---|---|---|
| `test_node_rebuilds_within_its_space_while_writes_continue` | One of eight shards fits beside its old copy, if a checkpoint has freed the previous one. Four runs on one core deleted 1 to 7 old copies | Cases with three and four shards require the deletion, and [only the latter](../testing/availability-review.md#the-last-changes-of-030) a rebuild under writes. The run with eight remains, without that assertion |
| `test_logs_slow_requests_with_their_keys_at_a_limited_rate` | It needs a read that spans a kernel tick, and a busy machine made only four reads a second | Reads with a small result |
| `ReproducesRunFromItsSeed` | `EntryBuffer` compared a new chunk with the address of a freed one, so its charge depended on the allocator | A freed chunk's tail is not charged |
