# Some deadlocks got no wound, and lasted until the limit of a wait

Found by timing transactions on random sets of hot records against release 0.3.3.

**Symptom.** On loopback, 24 threads completed 3,457 and 2,278 transactions a second on 2 of 8 records, where 0.3.3 completed 6,004 and 4,072 in alternating runs. The p99 was 65 and 106 ms, against 14 and 22 ms. No answer was wrong.

**Cause.** Three kinds of cycle got no effective wound (T7), and stalled their records for 20 to 40 ms:

1. The wound arrived before the part that it should end, and was repeated only at the next tick.
2. The wounded part met a younger lock, so it did not yield, and then queued behind an older prepare, which got that lock. No second wound came.
3. The older part waited behind a request on one shard that had precedence, and such a request wounds nobody. Two records of one shard suffice.

**Fix.** A leader remembers a wound for a tick. A wounded part yields to a predecessor in its queue. A part wounds the holder for which the request before it waits.

`tandemkv-contention-model` is deterministic, so each figure is one run: transactions per second, and the p99 in ms. The first three columns are `--workload subset` with 24 players, a round trip of 100 µs and syncs of 50 µs. The others have 100 players and 1.5 ms.

| Fixes | 2 of 8 | 4 of 8 | 6 of 30 | `pay_guilds` | `trade` |
|---|---|---|---|---|---|
| None | 5,593; 41 | 1,964; 50 | 2,630; 102 | 584; 1,334 | 3,845; 102 |
| Only 1 | 5,670; 36 | 2,126; 53 | 2,973; 37 | 729; 277 | 3,742; 97 |
| Only 2 | 6,040; 29 | 2,057; 27 | 3,130; 16 | 758; 356 | 3,944; 107 |
| 1 and 2 | 6,141; 39 | 2,314; 16 | 3,217; 15 | 760; 265 | 3,742; 97 |
| All | 7,073; 6.5 | 2,314; 16 | 3,244; 14 | 760; 265 | 3,809; 99 |

Real programs on a busy machine, in three alternating runs of 2.5 s with 24 Python threads, per second:

| Program | 2 of 8 | 4 of 8 | 6 of 30 | 3 of 3 |
|---|---|---|---|---|
| 0.3.3 | 6,244, 7,070, 4,971 | 1,350, 1,381, 1,214 | 1,781, 1,724, 1,574 | 1,340, 1,277, 1,391 |
| With the fixes | 6,685, 6,055, 6,779 | 1,808, 1,531, 1,870 | 1,958, 1,843, 2,262 | 3,812, 2,461, 3,785 |

The p99 on 2 of 8 was 8 to 9 ms, against 11 to 19 ms.

**Wrong guess.** We first blamed T12's early notice, after which a transaction locks out of the shards' order. With fix 1, giving it only behind a holder that shares another shard reached 7,291/s on 2 of 8, but `trade` fell to 2,892/s and `pay_guilds` to 532/s.
Giving it also in a queue of 16 restored those two, but 2 of 8 with 100 players fell from 6,023/s to 4,993/s. Both only made cycles rarer, and neither was merged. Removing the limit of the waits showed the real cause: the p99 became 787 ms, which is T4's timeout.

**Tests.** `LockOrderScenario.WoundEndsWaitOfPartThatArrivesAfterIt`, and `RandomRecordsScenario` for the other two.
