# History check of the faster paths

Model-labelled: a tester that wrote none of the code repeated the [history check](history-check-0.4.md) after the changes to idempotency keys (X8), anchors (X9),
lock waits and additions (T11), stalled WALs (S8), datagram streams, tickets, the store's threads and the links between nodes. It found no violation.

## Method

Three to eight client processes sent requests to nodes in separate network namespaces, usually for 50 to 70 s per run. About four clusters ran at once on six cores
of an overloaded machine, so no timing counts. Two checkers outside the project judged the histories.

- The *model* check (70 runs) searches each group of four records for one order that gives every result. It now has `add_to_field` and overflow. No search was truncated.
- The *bank* check (17 runs) has keyed purchases and trades that are functions of their ids. Any process repeats an order at any later time, also after a failover. They pay into three shared records.

| Promise | Check | Count |
|---|---|---|
| P1, P4, deadlines | One real-time order of strong requests, surviving causal writes, expiries and backups | 323 backups, 169 power losses of a node, 146 stalls of WALs |
| P2, X9 | Each causal read follows its causal past and finds no overdue record, also after a leader's or a client's clocks stood still | 1.8 million causal reads |
| P3 | Losses are a reported suffix, are never read, and interrupt the queued requests | 6,635 lost writes |
| P5 | No strong answer without a majority | 19,168 requests |
| Idempotency keys | One outcome and at most one effect within the time to live, which was as short as 1 ms | 210,000 keyed requests on the fast path, 1.4 million repeats, 55,000 orders that ran again after their key's expiry |
| Replay | The same, after leaders died with throttled replication | At least 16,000 writes replayed from witnesses, with and without keys |
| Additions | They fit the same order, also with sums within 1,500 of `INT64_MIN`, where the order decides an overflow | 960,000 requests with additions, 70,000 overflows |
| Conservation | Each strong read of all accounts has constant sums of coins and items, and no overdraft. The final balances are the sum of the applied orders | 588,000 orders, 3,243 audits |
| Datagram streams | All of the above, with and without TLS. Up to 4% of the packets were lost, and copies of up to 30% arrived up to 4 s late. In two runs with TLS, a quarter of the copies had a flipped bit | 18 runs, 469,000 copies, at least 180 moves to TCP |
| Availability | No failure with a minority down, in planned restarts, while a renewal voids all tickets, or from 3.5 s after the cluster is healthy again | 379,000 requests |
| Links | The same checks, while single connections between nodes lose all further packets or are reset | 117 connections |
| Rolling upgrade | From 0.3.3 with clients of both releases, under faults, also with TLS and UDP. Each reaches cluster version 4 | 13 upgrades |

Other faults: crashes, pauses, partitions, slow links, empty, old and damaged disks, wrong clocks, moves of replicas, and killed or paused clients. Some nodes had only one or two cores.
The kernel had no `netem`, so a process in the router's namespace sent the delayed copies. A copy of a lost packet is a reordered one.

The checkers can fail. The model check caught all 25 corruptions of 9 kinds that applied to one history, and the bank check all 18 of 6 kinds.

## Runs

| Commit | Histories | Requests | Successful | Faults | Lost causal writes, all reported | Fault suite |
|---|---|---|---|---|---|---|
| `2581aa94` | 33 | 3.9 million | 3.3 million | 899 | 1,753 | |
| `ce78c0b5` | 22 | 2.6 million | 2.1 million | 596 | 1,047 | 12 scenarios, 2.4 million requests |
| `1cf1b36e` | 14 | 3.9 million | 2.9 million | 442 | 2,063 | 8 scenarios, 1.3 million |
| `00493f0f` | 18 | 2.7 million | 2.3 million | 527 | 1,772 | 7 scenarios, 1.8 million |

`network_faults` once, `mixed_faults` and `all_faults` ran with `datagram_clients`. On `1cf1b36e`, an exact model per session, a causal-order check and 31 power losses of a whole cluster passed too.

| Alarm | Cause |
|---|---|
| Thousands of violations in the first three histories with additions | The checker took negative integers for its value tokens. The same histories pass with that corrected |
| `hung_wal` saw no handover | The tester had not built `libdisk_stall.so`, so nothing hung. It passes with that library |
| Two warnings of a torn catalog copy | The preceding power losses had discarded pages of that copy. The other copy masked it |

A repeat found a key up to 35 s after its time to live, in a run with wrong clocks and failovers, and up to 25 s in one with failovers and a suspension. X8 permits that.

## What it missed

On the first three commits, a leader that was suspended twice could hide the second suspension by an early anchor (X9, fixed in `e3a2756a`). Another tester found that.
A run of random suspensions did not, so random faults do not replace scenarios for faults in an exact sequence.

Not tried: starvation of single requests, the upper bound of additions, collections, subscriptions, restores, the clients of other languages, gateways beyond the fault suite, IPv6,
peak load, and more than one machine. The search for an order covers each group alone.
