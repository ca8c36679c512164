# Independent check

Model-labelled: a reviewer that wrote none of the system read the replication, execution, node and
client code against the protocol, and recorded histories under faults with new seeds and one new
workload. Timings come from 5 shared cores with data in memory, so they are rough.

## Promises and how each was checked

| Promise | Check |
|---|---|
| P1: acknowledged strong writes survive a minority; strong operations are linearizable, transactions strictly serializable | Every history |
| P2: a session sees its own operations and their causal past | Every history |
| P3: only a reported suffix of causal writes is lost, and never reappears | Every history; `leader_crash` lost and reported 7,392 |
| P4: no strong read returns a value that is later lost | Every history |
| P5: no strong answer without a majority | `two_of_five` |
| A causal read returns a lost value only after a lost write of its own session | Every history. **Violated by the gateway**, see below |
| At most once; no effect after any error but `indeterminate` | Every history |
| Strong writes survive a power loss of all machines | Simulator only, until the third check |
| An empty or old disk catches up before it counts | `disk_faults`, `node_replacement`, simulator |
| A planned restart fails and loses nothing | `planned_restart` |
| Gateway: a connection is a session; `ROLLEDBACK N` names the last N causal writes | `client_interfaces` |
| Service returns after faults | The liveness checks of every run. **Violated three ways**, see below |

Not checked again: backups, TLS, session tokens through Python or the gateway, and gateway reconnects.

## Runs

`client_interfaces` is new: 12 Python sessions and 12 gateway connections with pipelines of 1 to 4
commands run sets, increments, appends, reads and three-record transactions on 12 records. The other
scenarios use the C++ client.

| Seed | Scenarios | Result |
|---|---|---|
| 9101 | `mixed_faults`, `disk_faults`, `node_replacement` | Passed |
| 9102 | `client_interfaces` | Passed |
| 9103 | `client_interfaces`, `crash_failover`, `silent_failover`, `two_of_five`, `leader_crash`, `planned_restart` | Passed |
| 9104 | `client_interfaces` | Failed: finding 1 |
| 9104 | `mixed_faults`, `disk_faults`, `node_replacement`, `full_disk` | Passed |
| 9104 to 9106 | `client_interfaces`, after all fixes | Passed |
| 9,000,000 + 15,000 | Simulator | One failure: finding 3 |
| 9,100,000 + 4,000 | Simulator, temporarily with WAL writes of up to 3 s on most nodes at once | Passed |
| 9,200,000 + 8,000 | Simulator, after the fixes to the core; the mutation check caught 74 of 74 | Passed |

## Findings

1. **A pipelined causal read saw another session's pending write.** The gateway merged a read and a
   following write into one write request, which executes on the latest state. A failover then lost
   the value that was read. The reviewer had read the merge code and missed it; only the third
   recorded history showed it. Leading causal reads now run alone.
2. **Elections did not finish on slow disks.** A pre-vote needs no WAL write, so each one began a new
   term before the previous votes were durable. With writes of up to 1 or 3 s, 16 of 16 trials had no
   leader after 12 such writes; with 0.3 s, 3 of 8. A replica now supports no later election until
   its term or vote is durable and three times that duration has passed, and a slow candidate reports
   its term early. In 600 trials a leader served after a median of 2.6 times the longest write, and at
   worst 4.0. The two parts were not measured separately. A longer fixed backoff was not tried: it
   would slow every split vote on a fast disk, and still fail at some latency.
3. **A paced checkpoint kept a node out of service for up to 60 s** (seed 9003690). The pace followed
   the WAL's growth, and a node with too much WAL takes no entries. It now finishes at once.
4. **Concurrent large transactions stopped a shard.** A conflict test compared all pairs of
   operations, once per shared key. Three transactions of 2,000 keys on 2 shards left a shard without
   a leader for over 24 s. Each lock is now tested once, by sorting; they take 8 to 37 ms.
5. **Inserting a field moved the whole record.** 2,000 inserts before 300,000 fields took 1.7 to 4.3 s.
   With chunks of at most 1,024 cells they take 10 to 12 ms, and 13 to 27 ms before 3 million. A small
   record is still one array; the pointer to further chunks cost 8 of the 56 inline key bytes. The
   effect on peak throughput was not measured.
6. **Each deletion of a record in one request repeated all its fields in the entry.** Skipping fields
   that were already deleted bounded the entry, but 100 deletions of 300,000 fields still timed out
   after 8 s. Visiting only the request's later writes takes 200 ms.
7. **A client id with the highest creation time would, once expired, have expired every later
   client.** Found by reading. Times above 2^62 are refused. A client that deliberately sends an id or
   an epoch just at its limit can still block a shard; clients with credentials are trusted.

## Left open, and fixed since

- One request could occupy a node for longer than `failure_timeout`. Deleting 3 million fields took 2 s
  and caused an election. Since 8429240, large records are removed in steps and scans have a field limit.
- Removed founders that all restarted with empty disks created their shard again. Since f36b623, only
  the case under Limits in [guarantees.md](../../docs/guarantees.md) remains.

## Design review

Includes between the directories of `src/` have no cycle. Duplicate detection found one repetition
of 7 lines, between two test models, and otherwise only matches in shape. Four unused accessors were removed.

## Second check, on commit 6ac059c

Model-labelled, by another reviewer that wrote none of the system. Three scenarios ran at a time, each
on 4 cores of a busy machine, at 5,000 operations/s unless stated. Each ran once, and all passed.

| Seed | Scenario | Figures |
|---|---|---|
| 31601 | `crash_failover`, `silent_failover` | Worst of 20 trials: 212 ms and 490 ms |
| 31601 | `uncontended` at 1,000/s, `planned_restart` | No failed request; 98.4% on the fast path in the first |
| 31602 | `mixed_faults`, `client_interfaces`, `three_of_five` | 24 and 21 faults; no failed request in the third |
| 31602 | `leader_crash` | 7,965 causal writes lost and reported |
| 31603 | `disk_faults`, `total_crash`, `node_replacement` | 10 and 30 faults; no failed request in the third |
| 31603 | `two_of_five` | 827 strong requests refused, the slowest after 2,000 ms |
| 31604 | `client_interfaces`, `network_faults`, `full_disk` | 16 and 19 faults, unavailable for up to 3.05 s |
| 31605 | `mixed_faults` at 10,000/s, `process_faults` | 39 and 20 faults, unavailable for up to 3.03 s and 519 ms |
| 31,600,000 + 1,500 | Simulator | 68 of 68 rare branches ran |

Reading the witnessed prepares (3d1435e) and the client's load shedding (71e56d6) against P1 to P5
found no violation. Backups, TLS and the mutation check were not repeated.

The fault budget after seed 952649 (db83056) is V2's: a state loss now lasts until the replica is
durably verified. The old trace confirms the cause. Node 2 was verified in memory at 2.502 s,
acknowledged no further append, crashed at 2.598 s and restarted excluded; node 4 was wiped in between.
150 seeds injected 107 disk faults both with the new budget and with a binary built before the change.
Two remarks:

- Trust is not always sent after a sync: pre-votes, probe answers and witness rejections carry the
  value in memory. That is safe, since none of them promises durable state, while votes, append replies
  and witness acceptances wait for the sync.
- No test called `get_durable_trust`, on which the fault injector depends. A disk scenario now does.

## Third check, on commit c38c0eb

Model-labelled, by a third reviewer that wrote none of the system. No run showed a wrong answer, a lost
strong write or an unreported loss, and no server or client code changed. That code is the same from
7fcfb88 to c38c0eb. Two delays on separate machines were unexplained; the fourth check returns to them.

### Claims

| Source | Claim | Check |
|---|---|---|
| P1, P4 | Strong operations are linearizable, and survive any minority | Every history |
| P2, P3 | Session order; only a reported suffix is lost, and never reappears | Every history, and the model sessions |
| P5 | No strong answer without a majority | `two_of_five`; three-way partitions in run 3 |
| README | Strong writes survive a power loss of every machine | 15 such losses under load, in runs 1 and 3 to 5 |
| README | Trades are atomic across shards | Histories; the audit of coins and items |
| guarantees | At most once; `on_resolved` gives the true outcome | Histories; the model follows each resolution |
| architecture | A truncated or evicted value reads as written, and a deleted one stays deleted | Model sessions, `storage_churn`, run 3 |
| protocol, Time | A record that expires in steps is seen whole or not at all | Model sessions, with 2,500 fields in steps of 16 or 64 |
| B1, B2 | A request that admission or a congested link refuses has no effect | Overload scenarios; cold caches after each total power loss; run 3 |
| V1 to V4 | An empty or old disk catches up before it counts | `disk_faults`, `storage_churn`, runs 2, 4 and 5 |
| V3 | Creation survives a crash | Three total power losses during the creation in run 2 |
| V6 | A snapshot may outlast the retained log | `storage_churn`, runs 2 and 5, and equal state hashes |
| disk-format | The WAL recovers from segments that are only allocated | Runs 3 and 5 aim at it. Such segments were not counted |
| gateway | `ROLLEDBACK N`; a block with `SESSION REQUIRE` follows no unreported loss, and fails on another connection | Gateway sessions |
| operations | A planned restart loses nothing; nodes can be replaced; an overloaded node keeps its leaderships; a full disk stops only its node | Their scenarios, and run 4 |

Not checked: backups, TLS, session tokens, `APPLY ID`, `RESENT`, a gateway crash, removed founders,
deletions beyond 131,072 fields, the figures, and the simulator.

### New workloads

- `--peak-rate` runs `peak.toml` with 2 million sessions beside a scenario. All of it is audited, and one
  shard's history is checked. The recorded C++, Python and gateway sessions are checked in full.
- Model sessions own 60 records each, with values of 8 B to 20 KB, and compare every read with a model.
- `storage_churn` failed, as it should, with each of four defects compiled into the server:
  `cache_reload_deleted_cells` (by the model), `cache_shrink_before_durable` (by the checker),
  `cache_read_truncated_value` and `V6_snapshot_omits_updates` (by an invariant of the server).

### One machine

Up to four scenarios shared 32 cores, some with data in memory. All passed, apart from the findings.

| Seed | Scenarios | Main job: completed of 300,000/s |
|---|---|---|
| 47101, 47102 | 13 existing scenarios, on 7fcfb88 | |
| 47103, 47105, 47106, 47111 to 47113, 47116 | `storage_churn`, 230 faults | |
| 47111 to 47113 | `client_interfaces` with a 4 MiB cache and `large_value_bytes` of 16, 125 faults | |
| 47104, 47107, 47114 | `all_faults`, with 9, 1 and 12 faults. A rebuild took most of the first two | 187,000, 233,000, 211,000 |
| 47108, 47109 | `client_interfaces`, 17 and 14 faults; data in memory, and on one disk | 190,000, 81,000 |
| 47110 | `node_replacement` | 297,000 |
| 47115, 47116 | The other 6 scenarios, `two_of_five` and `leader_crash` | |

### Separate machines

Five VMs of 6 cores ran two nodes each, with 16 shards; two further VMs ran the clients. Every run had
the main job and all three interfaces. Its histories, audits and models passed, and the replicas' hashes
agreed. A power loss drops unsynced buffered writes. It keeps direct writes and tears no block, so torn
WAL writes remain the simulator's. `checkpoint_wal_bytes` was at most 256 MiB, for disks of 8 GiB.

| Run | Seeds | Faults | Main job, operations/s | Longest outage |
|---|---|---|---|---|
| 1 | 47201, 47202 | 2 total and 2 single power losses, 2 partitions, a pause | 228,000 of 300,000 | 8.8 s |
| 2 | 47203, 47204 | A machine is destroyed and replaced; it and then another lose power during the rebuild; a total loss after the load. 32 MiB of retained log | 280,000 of 300,000 | 4.5 s |
| 3 | 47205 to 47207 | 11 total and 3 single power losses, 6 partitions, a link of 20 Mbit/s. 48 MiB of cache, 2 MiB segments, checkpoints every 500 ms | 73,000 of 80,000 | 5.8 s |
| 4 | 47208, 47209 | A wiped machine, rebuilt in about 20 s; a total power loss | 257,000 of 300,000 | 8.9 s |
| 5 | 47210, 47211 | A wiped machine, rebuilt in about 27 s with 32 MiB of retained log; a total power loss after 10 s of disks at 60 MiB/s | 240,000 of 300,000 | 23.5 s |

After the load of run 4, a compaction filled two disks, and their four nodes stopped with that error.
The hashes were compared once they had more space. In that run, cold caches held throughput at 212,000/s
25 s after the total power loss.

### Findings

Both are in the test tools. Seed 47104 failed three times on them, and passed after the last fix.

1. **A sampled history left writes undecided**, and so unchecked: 647 of them. The recorder dropped
   strong requests to other shards, although their answers confirm the session's earlier writes.
   Recording those as flushes left one, which a resolved request had confirmed. Both kinds are now recorded.
2. **The new gateway sessions closed unnamed connections**, so the gateway reported their writes to the
   recorded sessions, as documented. They now have names.

### Unexplained delays

- In run 5, two of 16 shards had a leader that could not commit for about 15 s, with all nodes up. They
  recovered about when the load ended. One needed a snapshot for a follower, and the other did not. A guess,
  not tested: the slow disks had left a long uncommitted log, which moves at `follower_window_bytes`
  per round trip. Starvation by the traffic of other shards is not excluded.
- In run 2, two transfers from the busiest node took about 45 s, and one shard's rebuild ended only after the
  load. A transfer's last step needs a checkpoint that the retained log still covers, which 32 MiB may
  not allow on a saturated node. The same setting without further faults, in run 5, did not show it.

## Fourth check, on commit 9a465c6

Model-labelled, by a fourth model that wrote none of the system. No run showed a wrong answer, a lost
strong write or an unreported loss. **The commit stall after a total power loss remains**, also with the
default `retained_log_bytes`; see Findings.

### Claims

| Source | Claim | Check |
|---|---|---|
| P1, P4 | Strong operations are linearizable, and survive a minority's crash and a total power loss | Every history; a total power loss in each of runs 1 to 4 |
| P2, P3 | Session order; only a reported suffix is lost, and never reappears | Every history, and the model sessions |
| P5 | No strong answer without a majority | `two_of_five` |
| README | Trades are atomic across shards; a request takes effect at most once | Histories and audits |
| V1 to V3, V6 | An empty or old disk catches up before it counts | Runs 1 and 2, `storage_churn`, equal state hashes |
| B3 | A new leader's larger window shortens its failover | Runs 1 to 3. It does not end the stall |
| client-api | A token continues a session's order in another client | Token sessions |
| gateway | `APPLY ID` runs once, on every gateway and through a gateway's crash | Order sessions |
| security | The same holds with TLS on every connection | Run 4 |
| operations | A planned restart fails and loses nothing | `planned_restart` |
| backup | A backup is one instant with every acknowledged write, and survives a node's failure | Backups under faults |

By reading, 9a465c6 touches no promise. The window changes only how many entries are in flight, not what
a quorum must acknowledge, and a connection's queue keeps its limit. The omitted notice went to a node
that already has a replica of the metadata shard.

### Separate machines

The machines, the 16 shards and the limits of a power loss are those of the third check, with
`checkpoint_wal_bytes` of 256 MiB. The main job offered 300,000 operations/s for 80 or 85 s, which took
about 75% to 90% of the cores of the servers and of its generator; no higher rate was tried. Beside it ran:

- A new C++ workload of 2,000 operations/s on 24 clients, with eight times the weight of trades, strong
  writes of 12 to 20 KB around the fast path's limit, and both consistencies in turn on one field.
- The Python, gateway and model sessions of `client_interfaces`.
- Token sessions, which carry causal writes to two records from Python to a gateway and on to a second
  client. All 2,486 completed rounds read the expected values.
- An order session, which sends each `APPLY ID` on three records to two gateways at once. Each of 1,193
  orders was applied once, through 72 kills of a gateway right after a send.

Each run ran once. Its three histories, both audits and the models passed, and the replicas' hashes agreed.
The C++ histories had every write decided. Those of Python and the gateway left 14 to 25 undecided, in no run
more than the gateway's `INDETERMINATE` answers, which have no later resolution.

| Run | Seeds | Faults | Completed/s | Longest outage |
|---|---|---|---|---|
| 1 | 58301, 58302 | As run 5 of the third check: a wiped machine, rebuilt in about 25 s with 32 MiB of retained log; a total power loss after 10 s of disks at 60 MiB/s | 215,000 | 33.7 s, beyond the end of the load |
| 2 | 58301, 58302 | A control: the same with the default of 256 MiB. Rebuilt in about 17 s | 256,000 | 8.2 s |
| 3 | 58303, 58304 | 256 MiB; a total power loss after 20 s with two machines' disks at 30 MiB/s | 238,000 | 25.0 s, which ended under load |
| 4 | 58305, 58306 | TLS; 1 total and 3 single power losses, 4 partitions (two-way, one-way, three-way, from the clients too), 3 pauses | 234,000 | 7.5 s |

### One machine

The scenarios ran one at a time on 32 cores, with all data on one disk. Each ran once, and all passed.

| Seed | Scenario | Faults | Longest outage | Figures |
|---|---|---|---|---|
| 58411 | `all_faults` | 15 | 10.6 s | Main job: 216,000 of 300,000/s |
| 58412, 58415 | `client_interfaces` | 2, 2 | 5.1 and 4.5 s | 101,000 and 110,000 of 300,000/s |
| 58416 | The same with 1 GiB of cache, 256 MiB of retained log and of WAL, and 32 MiB segments | 25 | 12.0 s | 77,000 of 300,000/s |
| 58413 | `storage_churn` | 29 | 475 ms | |
| 58414 | `total_crash`, `crash_failover` | 42, 20 | 173 and 22 ms | |
| 58414 | `two_of_five` | 2 | 3.1 s | 855 strong requests refused, the slowest after 2,000 ms |
| 58414 | `planned_restart` | 5 | 11 ms | No failed request and no lost write |

With its small capacities, `client_interfaces` tests little beside the main job. In seed 58415, the cluster was not
healthy from an isolation of 0.8 s until after the load, and the next fault waited for that. The run began 207 snapshot transfers.

Five backups with TLS ran under 100,000 operations/s (seed 58420), each with a node killed before it ended. All completed,
and were restored into 3 nodes with 5 shards. Each passed the audit of coins and items, and held a prefix of one
session's causal writes to eight records, including all that were confirmed before the backup.

Not checked: `RESENT`, the C API other than through Python, `node_replacement`, `full_disk`, `leader_crash`,
`silent_failover`, the overload scenarios, certificate renewal, removed founders, the figures, and the simulator.

### Findings

1. **After a total power loss, a shard with two followers behind the retained log waits for a snapshot.**
   All five disks are then unverified, so the view entry needs four replicas (V2), where three had committed
   before. The third check's guess, a long uncommitted log, does not explain these runs, and 9a465c6 does not
   affect snapshots. In runs 1 to 3, all nodes listened 5 to 6 s after the power loss.

   | Followers that were sent a snapshot | Run 1: shards, outage | Run 2 | Run 3 |
   |---|---|---|---|
   | None | 2, 17.8 and 18.5 s | 16, 5.9 to 8.2 s | 5, 5.1 to 7.1 s |
   | One | 5, 6.3 to 7.0 s | | 2, 5.6 and 6.8 s |
   | Two or more | 9, 16.6 to 33.7 s | | 9, 9.0 to 25.0 s |

   The logs show two things that prolong the wait:

   - Transfers that an unavailable shard needs have no priority. A node sends two at a time, and may spend both
     on one shard that needs only one. Shards that already serve send theirs to the same receivers meanwhile.
   - A transfer starts again when a link goes down or the leader changes. After the restart, run 1 logged a link
     down 136 times and began 46 transfers for 24 replicas; run 3 had 39, and 28 for 20; run 2 had 12 and none.

   It costs time and breaks no promise. 187360e and eb30e28 address the sender's order and the restarts after a
   link failure. The fifth check found few restarts, but no shorter outage.
2. **`status` reported serving nodes as down** when it ran on the main job's busy generator machine:
   in 30 s of run 2 with all nodes up, 5 of 38 calls lacked replies within their 1 s, while at least 285,000
   operations/s completed. That machine's saturated network is the likely cause, which was not tested.

## Fifth check, on commit b67c143

Model-labelled, by a fifth model that wrote none of the system. No run under load showed a wrong answer, a lost
strong write or an unreported loss. **A total power loss with two lagging machines still cost 30 and 34 s.**
**Two simulator scenarios lose an acknowledged strong write within P1's limit as guarantees.md then worded it.** See Findings;
the wording has since been corrected.

### Claims

| Source | Claim | Check |
|---|---|---|
| P1, P4 | Strong operations are linearizable, and survive a minority's crash and a total power loss | Every history; a total power loss in each of runs 1 to 4 |
| P2, P3 | Session order; only a reported suffix is lost, and never reappears | Every history, and the model sessions |
| P5 | No wrong strong answer without a majority | Only the three-way partition of run 3 |
| README, client-api, gateway | Trades are atomic; a token continues a session; `APPLY ID` runs once | Audits, token and order sessions |
| V1 to V3, V6 | An empty disk catches up before it counts; a transfer survives a short link failure | Runs 2 and 3, equal state hashes |
| V5, guarantees | A removed replica elects no outdated candidate, within the stated limit | Reading, and four simulator scenarios |
| B2 | Resuming in slices changes no answer | Reading, and the new workload |

By reading:

- **b67c143** denies no needed vote. Only a serving leader with no pending view sends `Retire`, so the stored position is
  a committed entry of that leader's term, which every legitimate candidate has. It is durable before the erasure, and
  checkpoints and a damaged disk's exclusion keep it. `shard vouch` skips excluded replicas. The kept term stops commits
  and probes of older terms. The position applies only while the replica is excluded; no path was found on
  which an ordered connection ends the exclusion with a shorter log.
- **eb30e28** cannot reorder a session's requests. A new request can pass one that is ready to resume, but a session sends
  only its first task, and a write that timed out is cancelled before the next (R5). A resumed request starts again at R1.
  B1's order among different sessions is not strict once the budget is spent, and the shards that come first in the node's list spend it first.
- **187360e** keeps the sender's chunk order and forwarded cells through a link failure. A receiver that has lost the transfer
  answers with sequence 0, which ends it.

### Separate machines

The servers, settings, main job and Python and gateway sessions are those of the fourth check, on other VMs.
A new C++ workload, 2,000 operations/s on 16 clients, overwrites and reads one field several times in a session, and
builds causal chains across shards with a strong write in the middle. Runs 1 and 4 repeat the fourth check's run 3,
and run 2 its run 1. Those schedules were reconstructed from its logs; here the disk limits end at the power loss.

Each run ran once. Its three histories, both audits and the models passed, and the replicas' hashes agreed.
All 1,437 completed token rounds read the expected values, and each of 966 orders was applied once, through 63 gateway
kills. The C++ histories had every write decided. The others left 12 to 29 undecided, in no run more than the
gateway's `INDETERMINATE` answers.

| Run | Seeds | Faults | Completed/s | Longest outage | Transfers, replicas | Link failures |
|---|---|---|---|---|---|---|
| 1 | 69501, 69502 | A total power loss after 20 s with two machines' disks at 30 MiB/s | 250,000 | 30.2 s (25.0) | 17, 17 (28, 20) | 8 (39) |
| 4 | 69510, 69511 | The same | 241,000 | 34.0 s | 21, 18 | 15 |
| 2 | 69503, 69504 | 32 MiB of retained log; a wiped machine, rebuilt in about 10 s; a total power loss after 10 s of disks at 60 MiB/s | 267,000 | 8.5 s (33.7) | 5, 4 (46, 24) | 6 (136) |
| 3 | 69505, 69506 | TLS; 1 total and 3 single power losses, one with a wipe; 5 partitions; 3 pauses | 236,000 | 7.4 s | 17, 17 | |

The fourth check's figures are in parentheses. The counts start at the restart, except in run 3. There, two partitions
and a pause of 1 to 1.5 s hit the wiped machine during its rebuild, and no transfer started again. Run 2 says little
about the fixes: no shard had two followers that were sent a snapshot, where nine had before.

### One machine

Both scenarios ran once, on 32 cores, and passed. They injected few faults.

| Seed | Scenario | Faults | Longest outage | Main job: completed of 300,000/s |
|---|---|---|---|---|
| 69611 | `all_faults`, 60 s | 5 | 991 ms | 293,000 |
| 69612 | `client_interfaces`, 45 s | 1 | 614 ms | 99,000 |

The check ended at its first finding. Not checked: every other scenario of the fault suite, among them `node_replacement` and
`two_of_five`; backups, the figures, and the simulator's random seeds.

The author of the fixes then ran nine more scenarios once each, with seed 69701 and without the main job, which is no independent check:
`node_replacement`, `storage_churn`, `disk_faults`, `total_crash`, `planned_restart`, `two_of_five`, `mixed_faults`,
`crash_failover` (worst of 20: 28 ms) and `silent_failover` (484 ms). All passed.

### Findings

1. **P1's limit for former replicas is worded too narrowly.** Four variants of
   `ElectsNoOutdatedReplicaWithOldDiskAndRemovedReplica` ran. A shard has the voters A, B and C. C is down while B is
   replaced and erased. A strong write commits, and 5 s later all lose power. A returns on a disk from before
   the move, with B and C; the new voters stay down.

   | C | B's disk | Result |
   |---|---|---|
   | Still a voter | Intact | No leader until the new voters return; the write survives |
   | Still a voter | An undetected copy from before the move | **A leader without committed entries** |
   | Replaced before B, while down | Intact | No leader until the new voters return; the write survives |
   | Replaced before B, while down | Empty | **A leader without committed entries** |

   In both failures only one current replica has a disk fault. The limit counts a former replica that "loses its disk", but
   not one on an old copy. And it ends when "every replica has learned of its removal", which in the last row all current
   replicas had; the former replica C had not. In the old view, both are two faults among three voters, beyond V2. So
   V2's limits must hold for the voters of every view that is still the last one on some disk, former replicas included.
   By reading, such an election always needs an undetected old disk. Shards of five replicas were not run.
2. **An unavailable shard's one urgent transfer can go to the busier of its two receivers.** Two followers were sent
   a snapshot in 5 shards of run 1 and 7 of run 4. Seven of those served after 10 to 14 s, and five after 21 to 34 s.
   The mean outage of a shard was 11.5 and 14.0 s, against 13.6 s in the fourth check. The logs show three delays:

   - The last node listened 7 and 9 s after the power loss.
   - The leader of the slowest shards began their first transfers 6.4 and 8.4 s after its election, in run 4 four within
     1 ms. A transfer waits for a checkpoint of the whole node if the last one precedes the retained log.
     That would explain it, but checkpoints are not logged.
   - The first link that needs a snapshot takes the urgent transfer, whatever its receiver's load. In run 1, the slowest
     shard then waited 18 s. Its receiver was sent five more snapshots, all of shards that already
     served by then, while no transfer to the other follower began for 22 s. In run 4, two shards waited 19 and 20 s for
     the same node. A third, which was sent to both followers at the same instant, served after 7 s.

   It costs time and breaks no promise.

## Sixth check, on commit 7d979cb

Model-labelled, by a sixth model that wrote none of the system. Nine runs with 77 faults and 35.4 million recorded requests showed
no wrong answer, lost strong write or unreported loss. **A total power loss with two lagging machines still cost 20 to 35 s,
one node's event loop stalled for 14 s, and large cold reads took a node to 142% of `memory_bytes`.** See Findings.

### Claims

| Source | Claim | Check |
|---|---|---|
| P1, P4, README | Strong operations are linearizable, transactions strictly serializable; both survive a minority's crash and a total power loss | Every history; a total power loss in runs 6 to 9 |
| P2, P3 | Session order across shards; only a reported suffix is lost, and never reappears | Every history, and the model sessions |
| P5 | No strong answer without a majority | `majority_loss` events for a killed or paused majority in runs 1 to 5, and in the fully recorded histories of run 8 (344 strong requests) |
| guarantees | At most once; no effect after any error but `indeterminate`, also after `overloaded` | Every history |
| README | Trades are atomic across shards | The audits of coins and items |
| client-api, gateway | A token continues a session; `APPLY ID` runs once; `SESSION REQUIRE` follows no unreported loss | 3,604 token rounds, 3,871 orders, 3,879 blocks |
| T5 | A read-only transaction whose large result is not stored is still strictly serializable | Cross-shard strong reads of large values through all three interfaces, in runs 2 to 9 |
| architecture | A truncated or evicted value reads as written, also beside dirty fields of its record | The new workloads and the model sessions; runs 2, 4 and 5 |
| V1 to V3, V6 | An empty or lagging replica catches up before it counts; an urgent snapshot may precede the checkpoint | Wipes in runs 2, 4, 5 and 8; runs 3, 6, 7 and 9; equal state hashes |
| B2 | The order of resumed requests changes no answer, and every request gets one | Every history has no unanswered request |
| configuration | `memory_bytes` is a budget with listed exceptions | Runs 2 and 5. **Exceeded by 42%**, finding 3 |
| guarantees | Service returns by itself | Every run ended healthy. Findings 1 and 2 |

### Workloads

The main job offered 300,000 operations/s, with one shard's history and a full audit. Beside it ran:

- A new C++ workload of 2,000 operations/s on 20 clients. It writes and reads values of 3 to 24 KB with both consistencies,
  beside small fields of the same records, with causal chains, flushes and transactions.
- 12 Python sessions and 12 pipelined gateway connections on 17 records, with values of up to 30 KB whose every byte was verified.
- Model sessions with values of up to 70 KB, token sessions, and orders that were sent on two connections of one gateway at once.
- In run 2, about 1,000 recorded operations/s on 3,000 records of 60 to 700 KB, with batched reads and fivefold bursts. Run 8 had 50/s on 400.

Each run ran once. Its histories, audits and models passed, and the replicas' hashes agreed. The C++ histories had every write
decided. The others left 6 to 63 undecided, in no run more than the gateway's `INDETERMINATE` answers.

Six corruptions were applied to a C++ history of run 1 and to the Python and gateway history of run 8: a stale strong read, an invented value,
removed loss reports, an applied write marked as refused, a false `majority_loss`, and a causal read that misses its session's write.
`tandemkv-check` rejected all 12 copies.

### One machine

Five nodes in network namespaces shared 32 cores and one disk, with `checkpoint_wal_bytes` of 256 MiB, for 60 or 70 s. A fault began
1 to 2 s after every shard was available again, without waiting for lagging followers. The faults were kills of the node with most
leaderships, of two, of a majority and of all; reboots; pauses; one-way, two-way and three-way partitions; dropped replies; and four wipes.

| Run | Seed | Settings, and sessions of the main job | Faults | Transfers | Completed/s | Longest outage | Highest resident MiB |
|---|---|---|---|---|---|---|---|
| 1 | 80301 | Defaults, 2 million | 14 | 39 | 146,000 | 16.3 s | 3,459 |
| 2 | 80312 | `memory_bytes` of 512 MiB, 100,000; large cold reads, whose client was paused twice | 10 | 137 | 197,000 | 22.9 s | **728** |
| 3 | 80323 | 32 MiB of retained log, 1 million; three reboots of all after 4 s with two nodes paused, one with a kill of the busiest sender | 9 | 175 | 149,000 | 14.4 s | 1,706 |
| 4 | 80334 | 2 GiB, 64 MiB of retained log, `large_value_bytes` of 1 KiB, 400,000 | 15 | 108 | 226,000 | 5.6 s | 1,114 |
| 5 | 80345 | As run 2 without the large cold reads | 15 | 135 | 257,000 | 9.2 s | 478 |

### Separate machines

The servers and settings are those of the fifth check, on other VMs; the clients had 8 and 3 cores. Runs 6, 7 and 9 repeat its
run 1, with the power loss 32 s into the load. Run 9 was added to profile the stall of run 6, on fresh VMs, with `perf` on every event loop.
[scale-runs](../measurement/scale-runs.md#faults) divides the outages. A transfer's end is not logged; it was inferred from `installed_snapshots_total`, sampled twice per second.

| Run | Seed | Faults | Completed/s | Longest outage | Mean outage of a shard | Transfers | Link failures |
|---|---|---|---|---|---|---|---|
| 6 | 80411 | A total power loss after 20 s with two machines' disks at 30 MiB/s | 220,000 | 35.3 s | 15.4 s | 26 | 46 |
| 7 | 80422 | The same, with two other machines | 229,000 | 27.6 s | 12.9 s | 24 | 0 |
| 8 | 80433 | 1 total and 3 single power losses, one with a wipe; 4 partitions; 3 pauses | 235,000 | 6.5 s | | 28 | |
| 9 | 80444 | As run 6 | 238,000 | 20.2 s | 9.5 s | 17 | 8 |

The fifth check measured 30.2 and 34.0 s, with means of 11.5 and 14.0 s. These runs do not establish a gain.

Not checked: TLS, backups, membership changes, old copies of a disk, a full disk, planned restarts, gateway crashes and `RESENT`,
the figures, and the simulator. Omitted results (T5) and refusals for unsent output were not counted, so no run proves that
those branches ran. One generator of the main job ran at one rate; no higher rate was tried.

### Findings

None breaks P1 to P5.

1. **A leader's event loop can stall when its shards begin to serve after a long outage.** In run 6, four snapshots of one node ended
   22 to 23 s after the power loss. From 24 to 38 s, that node answered one metrics request and its WAL did not grow, while the other node
   on its machine wrote about 20 MiB/s. It lost its four leaderships. Two of those shards then needed another snapshot, and served
   after 34 and 35 s. The node recovered by itself. That stall was not profiled. Run 9 showed two costs that grow quadratically:

   - `RequestService::cancel_stale_record` scans all waiting requests, up to 65,536, for each reported witness record whose id is not logged.
     One leader fell silent for under a second. In that second, 146 of its 168 samples were in this function and in `std::_Rb_tree_increment`.
     It is the likely cause of the longer stall.
   - The vector of a client's completions took up to 88 of a loop's 199 samples per second, on leaders and followers.
     `ControlState::add_completion` inserts in its middle, probably for the cancels of 600,000 indeterminate writes.
2. **The transfers themselves now take most of the outage.** The slowest shard's first transfer began 0.1 s after its election, so the fifth
   check's wait is gone. It lasted 16 to 21 s. In runs 6 and 7, two nodes won 14 and 12 of the 16 elections, and the slowest shard's leader
   sent about 30 MiB/s over all of its transfers. With followers behind the retained log, a minority's fault also needs a snapshot:
   in run 2, two shards were unavailable for 23 s after one node's wipe.
3. **Large cold reads under faults took a node with `memory_bytes` of 512 MiB to 728 MiB.** The same settings without those reads reached 478 MiB.
   [configuration.md](../../docs/configuration.md#memory) exempts the cached values of waiting requests, but its example exceeds the budget by only 5%.
   The allocations were not profiled, so it is unknown whether that exception explains the excess.

## Seventh check, on commit 662c2fe

Model-labelled, by a seventh model that wrote none of the system. Seven runs with 52 faults and 27.1 million recorded requests showed
no wrong answer, lost strong write, unreported loss or hang. The sixth check's stall did not recur in two runs of its schedule.
**A total power loss with two lagging machines still cost 20 s.**

### Claims

| Source | Claim | Check |
|---|---|---|
| P1, P4 | Strong operations are linearizable, transactions strictly serializable; both survive a minority's crash and a total power loss | Every history and audit; a total power loss in runs 5 to 7 |
| P2, P3 | Session order across shards; only a reported suffix is lost, and never reappears | Every history; the model sessions; 2,450 token rounds; 2,575 `SESSION REQUIRE` blocks |
| P5 | No strong answer without a majority | `majority_loss` events in all three histories of runs 1 to 4 and 6 |
| guarantees, R3 | At most once; no effect after any error but `indeterminate`, also when completions arrive out of order | Every history, with up to 1.7 million indeterminate requests in a run's main job; 3,204 orders sent twice; review |
| S4 | The index of waiting ids changes no decision to cancel a record | Every history; review |
| T5 | A read-only transaction with a large result is strictly serializable | Cross-shard strong reads of large values through all three interfaces; review |
| rules | An empty or lagging replica catches up before it counts | Wipes in runs 3 and 6; lagging followers in runs 1, 3, 5 and 7; equal state hashes |
| guarantees | Every request is answered, and service returns by itself | No history has an unanswered request; every run ended healthy |
| The fix | No event loop stalls after a long outage | Metrics latency and profiles in runs 5 and 7 |

### Review

The changes since `7d979cb`, and T5, showed no way to give a wrong answer.

- `find_request` searches both containers of completions, and the watermark prunes both. `encode_state` merges them by sequence,
  so a checkpoint or a state hash does not depend on which one holds a completion.
- Only `add_waiter` and `erase_waiter` change the waiters, and both update the index. It is a multiset, so a retry that waits twice stays listed.
  It omits sequence 0, which the client never allocates.
- An `Omitted` result becomes `conflict`, which outranks a success when votes are merged. The server refuses `is_read_only` with a mutation,
  and the client sets it only if no part has one, so a repeated transaction has no second effect.

### Runs

The drivers are the sixth check's, with new seeds and fault orders. The main job offered 300,000 operations/s for 60 to 85 s, with one shard's history
and a full audit. Beside it ran a fully recorded C++ workload (2,300 operations/s on 7 clients), Python and gateway sessions
on 13 records with values of up to 40 KB, and the model sessions. Runs 1 to 4 had five nodes on one 32-core machine; runs 5 to 7 had the
separate machines of [scale-runs](../measurement/scale-runs.md#faults).

| Run | Seed | Settings, sessions of the main job, and faults | Faults | Transfers | Completed/s | Longest outage |
|---|---|---|---|---|---|---|
| 1 | 91507 | 48 MiB of retained log, 1.2 million; three reboots of all after 4 s with two nodes paused, a paused majority, a one-way partition | 5 | 118 | 153,000 | 16.1 s |
| 2 | 91518 | 2 million; kills, reboots, pauses, partitions, dropped replies, a majority down for 6 s | 16 | 3 | 151,000 | 11.9 s |
| 3 | 91529 | `memory_bytes` of 768 MiB, 96 MiB of retained log, `large_value_bytes` of 2 KiB, 250,000; mixed faults with two wipes and a reboot of all with lagging followers | 12 | 102 | 210,000 | 8.7 s |
| 4 | 91540 | 1.6 million; a majority down for 6 s twice, two reboots of all, a killed and an isolated leader, dropped replies | 7 | 0 | 88,000 | **24.6 s** |
| 5 | 91611 | 2 million; a total power loss after 21 s with two machines' disks at 30 MiB/s | 1 | 21 | 244,000 | 19.7 s |
| 6 | 91622 | 1.5 million; 1 total and 3 single power losses, one with a wipe; 4 partitions; 2 pauses | 10 | 17 | 237,000 | 8.1 s |
| 7 | 91633 | As run 5, with two other machines | 1 | 24 | 244,000 | 19.7 s |

Each run ran once. Its histories, audits and models passed, and the replicas' hashes agreed. The C++ histories had every write decided.
The others left 11 to 27 undecided, in no run more than the gateway's `INDETERMINATE` answers. `tandemkv-check` rejected the
sixth check's six corruptions in both fully recorded histories of run 1.

Not checked: TLS, backups, membership changes, old copies of a disk, a full disk, planned restarts, gateway crashes, large cold reads
(the sixth check's finding 3), the figures, and the simulator. Omitted results (T5) and insertions into the map of late completions were not counted.
Event loops were not sampled in runs 1 to 4.

### Findings

None breaks P1 to P5.

1. **No event loop stalled in runs 5 and 7.** The slowest metrics request took 0.19 s, and no link went down after the restart.
   In the 45 s after it, `cancel_stale_record` had 2 of 43,853 samples, and no function on completions had more than 4 of a loop's 99 samples in any second.
   The long stall had occurred in only one of the sixth check's three runs, so the profiles are better evidence than its absence.
2. **Snapshot transfers still take most of that outage:** about 14 and 12 s of 19.7 s. The mean outage of a shard was 9.7 and 10.9 s.
   The sixth check measured 20 to 35 s, with means of 9.5 to 15.4 s, on other VMs and without alternation.
3. **In run 4, the main job's outage on one node's three shards spanned two faults.** That node led them for 4.6 s between a reboot of all and the
   kill of a majority, with 1.1 s of dropped replies from some nodes in between. At least one thread of the generator completed nothing on them in that interval,
   while the other C++ workload, whose longest outage was 11 s, did. The cause was not found.

## Eighth check, on commit 1f57e09

Model-labelled, by an eighth model that wrote none of the system. Seven runs on one machine, with 57 faults and 10.8 million recorded requests, showed
no wrong answer, lost strong write, unreported loss or hang. **One dead client can make all writes with large results fail until it expires**, as R9 allows.

### Claims

| Source | Claim | Check |
|---|---|---|
| P1, P4 | Strong operations are linearizable, transactions strictly serializable; both survive a minority's crash | Every history and audit |
| P2, P3 | Session order across shards; only a reported suffix is lost, and never reappears | Every history; the model sessions; 1,116 token rounds; 1,438 `SESSION REQUIRE` blocks |
| P5 | No strong answer without a majority | `majority_loss` events in all three histories of runs 2 to 7 |
| R3, R9 | A write with a result above 256 bytes takes effect at most once | 123,128 successful ones in the histories: 75,431 causal, 25,941 strong on one record, 21,756 on several; 8,819 from Python and 9,450 through the gateway. 26,343 more on counters with predicted sums; 1,130 orders sent twice |
| R9, guarantees | `overloaded` has no effect | 24,305 refused writes that also read, and 4,604 on the counters. In runs 2 and 7 the counters had 4,577 refusals with a large result and 28 with a small one |
| R9, configuration | Stored results stay within the memory budget, and expire with their client | Findings 1 and 2 |
| B2 | A shed request has no effect; every request is answered; service returns | Runs 3 and 7, with 9.9 and 7.1 million `overloaded` answers from clients or nodes. No history has an unanswered request; every run ended healthy |
| rules, V5 | An empty, lagging or new replica catches up before it counts | Wipes in runs 4, 5 and 7; the replacement in run 6; equal state hashes |
| security | The promises hold with TLS on every connection | Run 4 |
| backup | A backup holds acknowledged writes, whole transactions and causal predecessors; `--overwrite` replaces its records and leaves others | Finding 3 |

### Runs

The drivers are the seventh check's, with new seeds and fault orders, and with writes that also read values of up to 40 KB in all three interfaces.
Eight more Python clients each incremented two private counters and read 300 B to 250 KB in the same request.
The fully recorded C++ workload offered 3,500 operations/s on 11 clients. The main job ran for 36 to 60 s, with one shard's history and a full audit.
Five nodes shared one 32-core machine with a simulator and, in runs 1 to 5, with other parts of this check, so rates and outages are not benchmark figures.

| Run | Seed | Settings, sessions of the main job, and faults | Faults | Transfers | Offered/s | Completed/s | Longest outage |
|---|---|---|---|---|---|---|---|
| 1 | 81101 | 150,000; a backup during the kill of two nodes, and one during a pause and a leader's kill; dropped replies | 4 | 0 | 100,000 | 98,000 | 0.8 s |
| 2 | 81213 | `max_waiting_bytes` of 512 KiB, 200,000; kills of leaders, a majority and all, partitions, dropped replies | 10 | 0 | 149,000 | 101,000 | 6.0 s |
| 3 | 81325 | 300,000; 9 s at 1.5 million operations/s; pauses, kills, partitions, a reboot of all | 8 | 27 | 557,000 | 157,000 | 18.1 s |
| 4 | 81437 | TLS, 200,000; partitions, two kills of all, a wipe, a paused majority | 10 | 45 | 149,000 | 92,000 | 6.8 s |
| 5 | 81549 | 1 million; a reboot and a kill of all, partitions, a paused majority, a wipe | 9 | 100 | 297,000 | 114,000 | **19.9 s** |
| 6 | 81661 | 300,000; a dead node replaced in 24 s, with kills of the new node and of another; a reboot of all | 6 | 17 | 199,000 | 162,000 | 7.0 s |
| 7 | 81773 | `max_waiting_bytes` of 256 KiB, 64 MiB of retained log, 300,000; 15 s at 720,000 operations/s; two wipes, a reboot of all with lagging followers, a majority down for 6 s | 10 | 87 | 268,000 | 106,000 | 9.3 s |

Each run ran once, after a first start of runs 1 and 2 had stopped on an invalid workload file. Histories, audits and models passed, and the replicas' hashes agreed.
The C++ histories had every write decided. The others left 0 to 44 undecided, in no run more than the gateway's `INDETERMINATE` answers.
`tandemkv-check` rejected eight corruptions in both fully recorded histories of run 2: the earlier six, an applied write marked `overloaded`, and an increment applied twice.

Not checked: separate machines, and so real power losses (a reboot here keeps the page cache); old copies of a disk, a full disk, planned restarts, gateway crashes,
a WAL of another format version, a restore into another shard count, the figures, and the simulator. Refusals were not attributed to R9, B1 or B2 one by one.

### Findings

None breaks P1 to P5.

1. **Memory stayed within `memory_bytes` of 1 GiB, with little margin.** Without faults, 300 concurrent clients made 2,400 writes that each read 1 MB, on 48 records.
   The largest node peaked at 783 MiB. In 2,400 more that also wrote 1 MB it peaked at 970 MiB, and 3 s later no node held over 379 MiB.
   The two phases got 10,857 and 33,840 `overloaded` answers, and followers needed 33 snapshots. Then 150 clients that closed right after one such write got no refusal.
   An earlier attempt, beside runs 3 and 4 at a load average near 60, peaked at 428 MiB with 16 concurrent clients. With 300, one node missed its heartbeats and lost its shards,
   and the driver stopped on the resulting `rolled_back`. The cause of that silence was not found.
2. **A dead client's results block other clients' writes with large results.** With `max_waiting_bytes` of 4 MiB and `client_expiry` of 8 s, a client was killed with ten
   such writes of 1 MB in flight. Another client's were then refused 144 times in 15.3 s, with no effect, while its reads and small writes succeeded.
   This is as documented. By the defaults, 128 MiB of such results would cost 10 to 20 minutes; that was not run.
   `9122409` [shortens this](../protocol/stored-results.md), after this check.
3. **Both backups of run 1 were consistent** (175,307 and 183,278 records; writes paused for at most 64 ms). After a restore, and after two with `--overwrite` and a node's kill,
   coins, items, a three-key transaction and a four-key causal chain were intact, with every write flushed before the backup. `--overwrite` removed 160,000 added fields and kept an unrelated record.
   Restoring the older backup over the newer one at first **failed the item audit**: 8,000 later records remained, as documented. With exactly those deleted, it passed.
   So `--overwrite` does not roll a cluster back.
4. **In run 5, `status` showed an unavailable shard for 31 s after a wipe.** Two other nodes still needed snapshots of many shards after the kill of all, and some transfers started only 30 s later.
   This is the seventh check's second finding again.

## Ninth check, from commit 2d2e4fb to 8543365

Model-labelled, by a model that wrote none of the system before it fixed findings 1 to 3. No run showed a wrong answer, a lost strong write,
an unreported loss or a repeated effect. **The lock queues made contended records unavailable without any fault**, in three ways.

### Claims

Each run but those of 0.1.0 had the recorded C++, Python and gateway sessions of the fault suite, and a *shop* with an audit of its own, which is not in the repository.
Four asyncio processes, two pooled Redis clients and two gateways trade coins and 12 items among 48 accounts. Several send each idempotency key at once and
repeat it later. A fifth of the native timeouts are 1 to 20 ms. About every 2 s one process is killed or paused, and two thirds have clocks that are off by 3 s to 26 hours.

| Source | Claim | Check, beside `tandemkv-check` |
|---|---|---|
| P1, P4, P5 | Transactions are atomic and strictly serializable | Each increments a version of its accounts. Versions and real time form no cycle; each read of all accounts has all coins, and each item once |
| P2, P3 | Only a reported suffix is lost | Pipelines of 60 writes to three records leave a prefix, also after their client's crash. It ends where the report begins |
| guarantees | At most once; no effect after an error; one outcome per idempotency key | Each order counts itself in both accounts, and all of its replies agree with those counts |
| guarantees | Deadlines follow no client's clock | Reads from 20 ms before a deadline to 50 ms after it |
| guarantees | Strong writes survive a power loss of every machine | Runs 3, 4 and 6 |
| backup | A backup is one instant | The same audit after a restore into 7 shards |
| CHANGELOG | Data of both releases opens whole, and 0.2.0 upgrades under load | Runs 1, 2, 4 and 5; 1,000 records of up to 2.7 MB are compared |

The audit rejected seven corruptions: an order applied twice, in part or never, a refused order's effect, a duplicated item, a gap in a pipeline and a stale read.

### Runs

Five nodes and 16 shards. Separate machines are VMs of 2 cores, with a `memory_bytes` of 512 MiB, checkpoints every 2 s and the main job at 12,000 to 15,000 operations/s.

| Run | Commit | Faults |
|---|---|---|
| 1 | 2d2e4fb | Five upgrades from 0.2.0 with clients and gateways of both releases, and 74 kills, pauses, wipes and transfers. 15 backups were restored. In three of them a defect of the driver left the shop only its Redis clients. The upgrade without faults failed no request of the fault suite's sessions |
| 2 | 2d2e4fb | A cluster of 0.1.0 is killed under load, and ten times more while the new release starts on its data. Its backup is restored |
| 3 | f246981 | Separate machines: 8 total power losses, one during a rebuild; 3 of one or two machines; 3 partitions; a pause |
| 4 | 07120ed with the fixes | Separate machines, upgraded through power losses: 5 total ones, 2 partitions, a pause and 179 snapshots |
| 5 | 8543365 | Two more upgrades, one with 12 faults, and 6 restored backups. Run 2 again, also by way of 0.2.0 |
| 6 | 8543365 | Separate machines: 5 total power losses, 2 of one or two machines, a partition, a pause and 113 snapshots |

All 31 scenarios of the fault suite ran with seed 8101: 15 on f246981, and the others on 07120ed with two or all of the fixes. Only `limited_links` failed, with 25,523 failed
causal requests during and after its recovery. The machine had a load average near 80 on 32 cores, and the generator's own delay had a p99 of 168 ms. One run of that seed on an idle VM had none.
`all_faults`, `storage_churn` and `full_disk` also passed on 8543365, with seed 8102.

Not checked: TLS, session tokens, nodes' clocks that differ by more than 35 ms, damaged bytes, the gateway's refusal of plain writes, and torn writes, which these VMs do not produce.

### Findings

1. **A queued prepare took its lock after its abort**, when its client had timed out. Only T4 freed it, after 0.5 to 1 s. The leader now drops such a prepare.
   This was expected to be the whole cause of the shop's stalls, but alone it changed little (p90 of 1,375 and 1,142 ms, on a busy machine).
2. **A read of many records deadlocked with the purchases on a hot one.** It locks the hot record and then queues for buyers, whose deciders wait for that lock.
   Their waits doubled with each conflict, so the read held its lock until everything timed out. The table has simulated runs, three seeds each, of 700 trades/s beside 5 reads/s of 48 accounts.

   | A decider that can deadlock waits | p99 of trades, ms | Failed, of about 7,000 |
   |---|---|---|
   | Always, doubled for each conflict (before) | 1,907 to 1,917 | 106 to 512 |
   | Always, for 10 ms | 1,249 to 1,909 | 32 to 129 |
   | In the first attempt and every fourth retry, for 10 ms | 645 to 1,189 | 0 to 5 |
   | From the fourth retry, doubled every four | 30 to 160 | 0 |
   | From the fourth retry, for 10 ms | 28 to 36 | 0 |

   The last two still let a read time out in 3 of 16 seeds of `WideReadScenario`. Waiting only in every fourth retry, doubled each time, did in none, and was chosen.
   Queueing for all parts at once with short waits was worse than no change. With real processes on an 8-core VM, one run each, the shop's p90 was 26 ms with 0.2.0,
   278 ms with the first row and 14 ms with the last. `hot_item.toml` at 50,000/s had a p99 of 20 to 141 ms with the first, and 36 to 174 ms with the last, in three runs each.
3. **New clients queued on leaders of 0.2.0**, which drop no waiter after an abort or a crash. They now queue only with feature level 2. On a busy machine, the shop's p90 fell from 1,921 to 36 ms.
4. **In runs 4 and 6, 26 of 9,022 reads found a record 3 to 7 ms after its deadline**, each set while nodes were down or cut off. The machines' clocks differed by up to 35 ms,
   so this is within the stated limit for wrong clocks. No record expired early.
5. **Contended transactions can still end in `conflict`.** In run 5, their median rose from about 10 ms to 70 to 240 ms for 50 s, and 90 requests of the Python sessions failed so.
   Both clusters slowed at the same time, at different stages of their upgrades, which suggests the shared machine. That was not confirmed.

## Tenth check, up to commit c6cb2a4

Model-labelled. Its drivers and files were lost with their machine, so this is only what it reported.

| Fault | Fix |
|---|---|
| After a restart, a shard refused its first collection while one node was down | `9597777` |
| A defective replica and its copy could reach a backup's marker first, and the backup saved their data | `adcf0d6` |
| One node's wrong clock made `changes --since` omit writes without a gap | `698de50` |

It then passed on five separate machines, for 150 s with 2 total and 4 single power losses, a wipe, a partition and a pause.
Its own histories had 204,896 requests, and `tandemkv-check` judged 446,595. Porcupine accepted 1,711 partitions and timed out on 4.

## Eleventh check, from commit 3e87702 to ca097ac

Model-labelled, by a model that wrote none of the system before it fixed its findings. No run broke P1 to P5.
**`changes` omitted writes in two ways, one of them silently.** The drivers are not in the repository.

### Claims

Beside the fault suite's recorded sessions, eight processes share records: C++ polled once per frame and with its thread, C, asyncio, the command line, redis-py, ioredis and node-redis.
The last three use a default gateway and one with `--at-least-once`, and resend writes that have an idempotency key. Native sessions submit without waiting, and 3% of their timeouts are 1 to 20 ms.
About every 3 s a client or gateway is killed or paused. Four fifths of the native clients and gateways have clocks that are off by 3 s to 26 hours.
Each write also sets or increments a *marker* field of its own in each of its records.

| Claim | Check, beside `tandemkv-check` |
|---|---|
| P1, P4; collections, `MULTI`, `EVAL` and `WATCH` | [Porcupine](https://github.com/anishathalye/porcupine) searches for one order of the strong requests and surviving causal writes, in groups of three records. After 0.5 s it checks that group's fields separately |
| P3; at most once; no effect after an error; plain Redis writes are refused | The final markers against each reply and loss report |
| P2 across clients; deadlines; `PUBLISH`; large collections | A token's importer reads the exporter's write. Reads surround each deadline. Messages are consecutive. A model predicts pages of a sorted set and a list |
| `changes` and `subscribe` | Each surviving marker appears once and in order, unless a gap is near. Without a gap, a replay gives the final records |
| A backup is one instant | Its markers are a prefix of each session, with whole transactions and all confirmed writes |

Each verdict also corrupts an extract of its own history. `tandemkv-check` has no model of collections, and Porcupine gets neither error codes nor outages.

| Corruption | Rejected by |
|---|---|
| A write applied twice, a lost strong write, a partial transaction | Markers, `tandemkv-check`, Porcupine |
| A stale strong read | `tandemkv-check`, Porcupine |
| The effect of a refused write | Markers, `tandemkv-check` |
| An answer without a majority | `tandemkv-check` |
| A sorted set out of order | Porcupine |
| An omitted or a repeated change | Markers |

### Runs

Five nodes in network namespaces shared a 32-core machine with other work, at load averages of up to 100. To the fault suite's 14 faults, the drivers add a lost majority, pauses of four nodes in turn,
a slow leader that falls silent together with a follower, a restart with a wrong clock, hung reads and writes, ENOSPC from a sync, 7.5 s without the gateways' packets, and a planned restart.
Run 3 added a reboot of all during a replacement, and run 5 crashes during a rebuild.

| Run | Commit | Faults | Requests of the eight processes | Groups that Porcupine accepted, whole and by field | Result |
|---|---|---|---|---|---|
| 1 | 3e87702 | 6 | 29,706 | 698 and 70 | **Finding 1** |
| 2 | 3663b66 | 43 | 157,796 | 5,292 and 276 | Passed, but its gaps led to finding 2 |
| 3 | bd98664 | 22, with default settings and the main job at 50,000 operations/s | 278,499 | 8,558 and 138 | Passed |
| 4 | bd98664 | 39 | 134,473 | 4,793 and 120 | Passed |
| 5 | 750a535 | 9, mostly rebuilds, with the main job at 20,000 operations/s | 178,987 | 5,123 and 93 | Passed at the third start |
| 6 | ca097ac | 41 | 163,932 | 4,783 and 161 | Passed |

The counts include the final reads. The first start of run 5 ended at the driver's timeouts while `changes` was still reading about 1 GiB of WAL per node, and its truncated output failed the replay.
The second ended before any fault, since loading 2 million players took over 90 s. The third had longer timeouts for `changes`, and 500,000 players.
In runs 3 and 5 every shard's history had gaps, which were not traced to retention or rebuilds. In runs 4 and 6 it had none.

At 802277c, the drivers also passed on five separate machines, through 180 s with three power losses of all, four of single machines (two of them overlapping, and one with a wipe), a partition and a pause.
The eight processes made 197,071 requests, and the benchmark 713,608. Porcupine accepted 5,813 groups whole and 10 by field, and the history had no gap.

| Upgrade to ca097ac | Result |
|---|---|
| 0.1.0 with 2.8 GB on each of five nodes is killed under load. Four nodes are killed nine times while the new release starts, each once just after it has removed `CURRENT`. The fifth starts last | 64,000 accounts match byte for byte, with every acknowledged transaction. Coins and items of 100,000 players are intact, an old idempotency key counts, and the replicas agree |
| Its backup, taken under load, is restored into 7 shards | The same |
| The command-line, C++, C, Python, workload and backup examples of its documents | They run. The gateway's plain writes need `--at-least-once`, as the changelog says |
| 0.2.0, one node at a time under load, with clients of both releases, two kills of each node and 15 other faults | 90,415 requests and the benchmark's 404,092 passed the checks. At 3663b66 without faults, none of the benchmark's failed |

Not checked: TLS, a suspended machine, a full file system, damaged bytes, go-redis, the order of causal reads of collections, and the old examples for `pip`, systemd and the benchmark scripts.
A reboot in these runs keeps the page cache.

### Findings

1. **A node that started with its clock behind made `changes --since` omit writes, with no gap and exit status 0**: 20 of them in run 1. `698de50` had covered a running node,
   but until a quorum has answered, a starting node knows only its own clock. It stamped its catch-up and the index of its recovered WAL with that.
   With its clock ahead by more than `history_retention`, it deleted its history. `3663b66` takes the latest time that the node knows, since a late stamp hides nothing, and expires history by the cluster time's lower bound.
   Delaying WAL writes until the clock is confirmed was rejected, since writes would then depend on clocks.
2. **`changes --follow` skipped 7,455 writes that a later reader got.** It printed gaps for them shortly after two nodes were wiped.
   One rebuilt replica's gap sufficed if each other replica had failed to answer once. `bd98664` requires a majority.
3. Not changed: `--since now` and an age count from the command's own clock. On the busy machine, a reader that was killed every 2 to 9 s fell about 20 s behind.

## Open questions

- What limits a transfer was not measured. Some took 18 s or more without a restart, in the fourth, fifth and sixth checks.
- Links still go down between running nodes after a total power loss, though less often.
  [recovery-after-power-loss.md](../protocol/recovery-after-power-loss.md) found one cause, and the sixth check's first finding another.
- Two shards of the fourth check's run 1 stalled for 11 s under a leader whose two transfers went to other shards,
  and served under the next leader with no snapshot. Perhaps only that leader's retained log covered
  their followers. That was not confirmed.
- The 45 s transfers of the third check's run 2 were not repeated. Its wiped machine also lost power during the rebuild.
