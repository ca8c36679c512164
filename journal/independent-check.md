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
| Strong writes survive a power loss of all machines | Simulator only. Real processes keep the page cache |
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

## Left open

- One request can occupy a node for longer than `failure_timeout`. Deleting 3 million fields took 2 s
  and caused an election; 100 counts of 300,000 fields took 0.3 s. No limit on fields is enforced.
- Removed founders that all restart with empty disks create their shard again. With their original
  configuration they cannot tell this from a first start. Asking the other configured nodes fails for
  that case, and makes every creation wait for every node. A full fix is an explicit creation command.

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
- No test calls `get_durable_trust`, and the fault injector depends on it. If it never returned
  `Verified`, the random simulation would inject no disk damage.
