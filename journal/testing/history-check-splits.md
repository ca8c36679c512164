# History check of splits, stored failures and logged cuts

Model-labelled: a tester that wrote none of the code repeated the [history check](history-check-0.4.md) after splits, datagrams by default, failures stored by votes (I7),
new wounds (T7), captures of clients in slices, range reads of expired keys, the client's wall clock (X9) and logged cuts. It found no violation.

## Method

Three or four client processes, with up to 1,200 clients, sent requests to three to five nodes in separate network namespaces, for 30 to 55 s per run.
Up to five clusters shared four cores of a loaded machine, so no timing counts. One checker searches for an order of random requests. The other audits purchases, trades and contested drops,
which other processes repeat under the same key. At the end, a new client repeats every drop and leading condition whose key lives for an hour, which finds a failure that was reported but not stored.

Each new check or fault also ran against a program with one seeded bug:

| Subject | Check or fault | Seeded bug | Violations |
|---|---|---|---|
| I7 | One outcome per key, one owner per drop, constant coins | The client's abort omits the failure | 3,531 |
| I7, T4 | The same, while clients that reach only some nodes are killed | A shard that resolves the lock ignores the failure | 328 |
| Captures | Replies are dropped, nodes lose power, and clients retry requests without keys | The capture omits the completions | At least 5 |
| Range reads | No key is reused within its time to live | A range read finds no cells | 1 |
| Deadlines | Clients' wall clocks are off by 1 s to a day; nodes and clients are suspended | Records expire 500 ms early | 863 |
| E2 with logged cuts | A leader and a client miss an election, since their monotonic clocks stand still | A leader admits any epoch | 5 |
| SP4 | Replies are dropped during a split, and the leader changes | An uncertain write is repeated at the child | 276 |
| SP8 | Paused clients miss a loss and the next leader's split | A session reads the child without a flush | 1 |

The last two bugs first passed: random faults during splits did not trigger that of SP4, and the checker exempted reads between a lost write and its report. Such a read must now see that write or a later one.
Only the runs from `9885cde2` on, and one before, had that check, and 108 reads met it. The self-tests caught all 49 corruptions of 17 earlier kinds, and 20 corrupted drops.

## Runs

| Commit | Histories | Requests | Successful | Faults | Splits | Lost causal writes, all reported |
|---|---|---|---|---|---|---|
| `04c148e8` | 1 | 137,000 | 110,000 | 23 | 0 | 183 |
| `98f64ec6` | 22 | 2,582,000 | 1,930,000 | 396 | At least 94 | 2,771 |
| `271e75a9` | 9 | 828,000 | 666,000 | 147 | 62 | 944 |
| `9885cde2` | 15 | 1,400,000 | 1,001,000 | 232 | 155 | 165 |
| `36c605e0` | 17 | 1,635,000 | 1,271,000 | 314 | 67 | 1,004 |

They include 38,517 drops with 430,024 replies to losers, 1.16 million repeated outcomes, 117 backups, 252 killed client processes, 143 power losses of a node, and four upgrades from 0.3.3 with clients of both releases.
Splits also met idle and new clients, membership changes, old, empty and damaged disks, wrong clocks, sliced requests, stepwise expiry, tiny queues and sole replicas.
With 30 splits and no fault, none of 25,679 requests failed. Three runs had `peak_recipes.toml` beside them at 5,000 operations/s, and its audits of 260,540 records passed.

| Alarm | Cause |
|---|---|
| A replica stayed `rebuilding` for a minute, twice | The scenarios kept 64 KiB of log and no WAL, so each snapshot was outdated at its end. With 1,500 KiB and half the load they pass |
| A warning of a torn catalog copy | A power loss had discarded pages of that copy. The other copy masked it |

## Not tried

Peak load, more than one machine, gateways, subscriptions, key scans, the archive and the standby. The errors of clocks were whole seconds, so the errors within a round trip that X9 corrects occur only in the simulator.
Wounds, delayed discards and postponed replies ran in these histories, but have no check or seeded bug of their own.
