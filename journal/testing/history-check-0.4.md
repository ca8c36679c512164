# History check of release 0.4.0

Model-labelled: a tester that wrote none of the code recorded client histories under faults, and checked them against the promises. It found no violation.

## Method

Three to eight client processes sent random requests to nodes in separate network namespaces. A checker outside the project, which shares no code with it,
searched each group of four records for one order that gives every recorded result. Up to five clusters ran at once on four shared cores, so no timing counts.

| Promise | Check |
|---|---|
| P1, P4, power loss, at most once, deadlines | One real-time order of strong requests, surviving causal writes, expiries and backups |
| P2 | Each causal read follows its causal past, also through imported tokens |
| P3 | Losses are a reported suffix, are never read, and interrupt the queued requests |
| P5 | No answer to 51,327 strong requests without a majority |
| Idempotency keys | One outcome among repeats and rival requests, which have up to four keys and share one |
| R10 | A write that was indeterminate before a fence precedes its end. This bounded 211 writes |
| L4, S7 | One node changes values in the messages that it receives as a follower or witness, and no result has such a value |
| D1, D7 | A minority's files are damaged; or all followers' tables, when the leader dies with writes that only witnesses have |
| Rolling upgrade | 14 upgrades from 0.3.3 with clients of both releases, under crashes, partitions, power losses, old disks or damage. Each reaches cluster version 4 |

Other faults: pauses, reboots, lost and reset connections, slow disks and links, empty disks, wrong clocks, membership changes, killed and paused clients, and one stop of 124 s.

The checker can fail. Its self-test caught 91 of 93 corruptions of 11 kinds. The other two shortened a deadline of a record whose values were all written later.
With changed messages, release 0.3.3 gave 522 violations.

## Runs

| Commit | Histories | Requests | Successful | Faults | Lost causal writes, all reported | Fault suite |
|---|---|---|---|---|---|---|
| `7022c8c9` | 41 | 20.4 million | 10.1 million | 1,310 | 7,670 | 19 scenarios, 3.6 million requests |
| `d1dbd167` | 22 | 5.4 million | 4.6 million | 657 | 4,557 | 9 scenarios, 1.5 million |
| `bf3ced73` | 10 | 2.9 million | 2.5 million | 333 | 2,297 | 9 scenarios, 1.5 million |

The nine are `client_interfaces`, `gateway_failover`, `storage_churn`, `all_faults`, `disk_faults`, `total_crash`, `node_replacement`, `leader_crash` and `planned_restart`. Every scenario passed at its first run.
The histories include 268 power losses of a node, which discard a random part of its unsynced writes. On the first two commits, an exact model per session, a causal-order check
and 76 power losses of a whole cluster passed too.

Four runs raised an alarm, each for documented behavior:

| Alarm | Cause |
|---|---|
| Sole replicas stayed unavailable after a reboot, and refused 8.8 million requests | They now need a vouch. With one, and with `trust_disks_after_reboot`, the histories pass |
| The only intact replica stayed `rebuilding` behind two damaged ones | First taken for a bug. The scenario had `retained_wal_bytes = 0`, which W2 exempts. 0.3.3 does the same, and the default passes |
| A warning of a torn catalog copy, twice | The preceding power loss had discarded pages of that copy. The other copy masked it |

While that damaged shard had a leader, `shard compare` said that it had none. That message was not traced.

## Not tried

Conflicts between replicas (D4) under load, collections, subscriptions and `changes`, restores and purges, TLS, the clients of other languages, gateways beyond the fault suite and during an upgrade,
a vouch's wait of 150 s, peak load, and more than one machine. The check of fences has no self-test. The search for an order covers each group alone.
