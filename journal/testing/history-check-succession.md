# History check of entry checksums, succession and switchovers

Model-labelled: a tester that wrote none of the code repeated the [history check](history-check-0.4.md) after the checksums of all entries (L4), substitutes (H11), the proof of a switchover's fence (CB14),
repeated splits (SP10), shared discards and kept client ids (R7). It found one loss, after a vouch for an old disk with `replica_count = 1`.

## The find

On `4eb7c760` and `4b9151a4`, a vouch also verifies the old disk's replica of a shard that has since moved, although that shard's present disk is intact.

1. Copy the disk of node 2, drain that node, and write new values.
2. Pause the shard's new node, start node 2 on the copy, and vouch for it, as its log advises.
3. Its replica leads. Strong reads of 6 of 12 keys return old values, and the acknowledged writes to them are lost once the new node resumes.

With the current disk, the same steps pass. If the shard had split before its move, the replica leads and is then erased without repeating the split, so its children stay unavailable.
That variant also lost a write in one of two runs without any pause. Of 40 random rounds of splits, moves and an old disk, one showed it. It is [fixed](../bugs/identity/vouch-revives-moved-shard.md).

## Runs

Three to ten nodes and up to 1,200 clients ran in separate network namespaces, usually for a minute, on an overloaded machine, so no timing counts.
The checker searches each group of four records for one order (P1, P4, deadlines, idempotency keys, additions, backups), and tests causal pasts (P2), loss reports (P3) and refusals (P5).
Faults: crashes, pauses, partitions, lost packets, slow links, power losses, empty, old and slow disks, wrong clocks, moves, at least 98 splits and 12 upgrades from 0.3.3, over UDP and TCP, with and without TLS.

| Commit | Histories | Requests | Successful | Faults | Lost causal writes, all reported |
|---|---|---|---|---|---|
| `6981c64b` | 19 | 3,569,000 | 2,961,000 | 468 | 4,730 |
| `e8085bac` | 9 | 1,654,000 | 1,379,000 | 260 | 1,272 |
| `7b3e1936` | 27 | 5,641,000 | 4,933,000 | 625 | 5,367 |
| `c819d1bd` | 7 | 599,000 | 526,000 | 158 | 144 |
| `4eb7c760` | 4 | 938,000 | 796,000 | 171 | 360 |
| `4b9151a4` | 5 | 446,000 | 390,000 | 157 | 277 |

None had a wrong answer. The search was truncated for 3 of 205,000 groups.

| Subject | Evidence that it ran | Evidence that the check can fail |
|---|---|---|
| The checker | | It caught all 34 corruptions of 12 kinds |
| L4 | Followers refused at least 4,700 Appends with changed sizes, flags or values | The same fault left bad entries in a log of `6981c64b`, and a shard unavailable |
| CB14 | 23 switchovers had every write, after 38 interrupted promotions and 42 unfences. 11 more were refused for an unfence | Without `--planned`, about 600 writes are missing |
| H11 | 3,755 notices named a substitute | |
| H8, Busy packets | 1,200 clients on two shards got 138,000 Busy packets | |
| Spaced WAL writes | A build that always spaces them passed 2 million requests and 49 power losses of a node | Without `O_DSYNC`, no node starts again |

With 1,200 TLS clients, one of two runs failed requests while a minority was down and in planned restarts. So did a run without any fault, at a load average above 100, so the cause is probably the machine.

## Changed tests

| Commit | Verdict |
|---|---|
| `09425917`, `a6db2276`, `ad81f747` | As strict: only the setup changes |
| `c820ec1d` | As strict: without the parked time in `read_clocks`, it fails 30 of 30 runs. Another test covers the subtraction |
| `e8085bac` | Stricter |
| `e31f15ea` | As strict about lost writes. It no longer requires that a refused repeat leaves the primary's role unchanged, since archivers now fence it again |
| `97ec14c6` | As strict about answers. The simulator no longer requires progress while two workloads keep running beyond half of the timeout |

Not tried: peak load, several machines, gateways, collections, subscriptions, client tables that are full, and S3.

## A second tester: gateways, subscriptions and idle clients

Model-labelled; this tester wrote none of the code either. On `4b9151a4`, ten histories had no violation.

- Seven use a second recorder. Native clients and Redis clients increment counters, the latter by keyed commands, pipelines, scripts and `WATCH` on gateways that are killed and paused.
  Replies, notifications and `changes` must give one order, and channels and a blocking queue must neither skip nor repeat. Its checker caught 24 of 24 corruptions.
- Three have idle clients: with a short `client_expiry`, during an upgrade with clients of 0.3.3, and with full client tables. There, 17 writes of 433,320 requests stayed unknown, as R7 permits; 4 of 622,864 did on `4eb7c760`, under other faults.

The trace of [seed 320495](simulator-findings.md#rare-seeds-of-040) shows no product bug. Its node had tiny client tables and a `client_expiry` of 291 ms, so each retry took a new id, which full tables refuse.

**The first fix of the vouch, `a7a140ac`, was incomplete.** A node asked for maps only at its start. If a node that knew of the move started later, and the shard's owner was down, a vouch still revived the old replica:
6 of 12 strong reads were stale, and 6 acknowledged writes were lost. The other order of starts passed.

## A third tester: the frozen commit

Model-labelled; this tester wrote none of the code either. On `c8ae7bdb` it found no loss and no wrong answer within the fault model. The machine's load average was 70 to 110, so times are rough.

| Runs | Histories | Requests | Faults | Power losses of a node | Lost causal writes, all reported |
|---|---|---|---|---|---|
| The first tester's scenarios again: P1 to P5, deadlines, at most once, idempotency keys, backups and three upgrades | 21 | 4.9 million | 682 | 40 | 2,210 |
| New scenarios: ten histories for M10, and two for the vouch | 12 | 2.2 million | 164 | 240 | 523 |

The standby's campaign passed too, with 5 switchovers and 11 interrupted promotions.

**The retry budget (M10).** Clusters had 10, 12 or 24 nodes. The faults cut off the clients, a zone of up to eight nodes, or all nodes from each other, for up to 18 s.
Others paused all nodes, cut their power, limited the clients' links, or dropped 60% of the clients' packets. No request that began 5 to 6 s after a fault's end was allowed to fail.
Over UDP none failed that began more than 2.5 s after it. These programs have no branch counters, so how often the budget refused a retry is unknown.

Over TCP, two of four histories broke that bound after the packet loss, with 27 timeouts. The bound is the tester's, and no promise. A comparison with 20 losses of 4 s each shows the same tail before M10:

| Commit | Start of the last failed request after the loss, median and maximum | Failed requests that began after the loss | Histories beyond the bound |
|---|---|---|---|
| `a7a140ac`, without M10 | 2.6 s, 5 s or more | 3,835 | 1 of 2 |
| `c8ae7bdb` | 2.2 s, 5 s or more | 6,144 | 0 of 2 |

So M10 may fail more requests while TCP recovers. That was not traced. One more control, with shorter losses, passed. One run on 24 nodes ended unchecked, because the tester's packet filter had too many rules; its repeat omitted the partition of all nodes.

**The vouch (`928cc9b9`).** Both earlier reproductions pass, each with six combinations of options. So do five random rounds in which the only node with the later map answers late.
Three further rounds had old disks with `trust_disks_after_reboot`, which P1 excludes, and paused all nodes with the later map; two of them lost writes.
In 40 power losses of a whole cluster just after a drain, rebalance or split, with one or three replicas and current disks, vouches released every shard.

**The gateway test of `f1777e16` still failed,** in 4 of 46 runs, and in 8 of 8 with the node resumed 0.3 s later. It repeated the pop on the connection whose write had failed, which the gateway refuses.
A new connection passed 8 of 8 such runs, and `b5a0354f`, which opens one, passed 24 of 24 ordinary runs. The test is as strict about the deadline and the list's contents, and a refused pop that had taken effect would fail it.
It no longer requires that the queued pop itself succeeds.

Not tried: peak load, several machines, and gateways or subscriptions with M10.
