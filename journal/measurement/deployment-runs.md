# The deployment's workload on separate machines

[docs/scale.md](../../docs/scale.md) has the method and the latest results. Every row here is one run, and the machines' hosts varied between them.

## Problem

The earlier run on 1,000 machines had cached players of 1 KB and 600 clients, and never reached its faults. A deployment has accounts of 30 KB on disk, and 5,000 clients.

## Rehearsals

All have one shard per server of 2 cores, about 5,000 clients, and the hottest shard at its full-size rate.

| Servers; generators | Build | Operations/s | Result |
|---|---|---|---|
| 10; 13 of 1 core | `4b0a957` | 31,500 | [6% failed](scale-runs.md#rehearsals-of-the-full-run-on-25-machines) |
| 10; 13 of 2 cores | `ce4576d` | 31,500 | 12 `rolled_back` in all six phases, and no other failure of a player |
| 40; 56 of 1 core | Before `90ce0e1` | 98,000 | 21% failed. With 600 clients, 1% still did |
| 50; 48 of 2 cores | Before `646782b` | 121,000 | No failure in 25 s. [With relays](../network/hot-shard-relays.md), 20% failed |
| 65; 33 of 3 cores | With `646782b` | 154,000 | 2,663 failed in the steady minute, all in its first 22 s. The other phases are [below](#the-figures-of-these-runs) |

- **The generators were the first limit, twice.** A generator's tunnel needs as much CPU time as its clients. The failures had first been blamed on the hot shard.
- **One slow machine fails requests everywhere.** In the third row, a server lost 63% of its time to its host and kept its shard. Stolen time is now [a reason to hand over](../network/leader-placement.md), and the rule acted in the last row.
- **Clients of a slow leader added to the load** by asking the other replicas who leads. Followers now remember who asked, and announce a new leader (`646782b`).
  The generators changed in the same run, so that change's gain by itself is unknown.
- **The auction's key fell on the hottest shard** in the second and the last row, by the hash of the run id. That machine had no capacity left, and refused most bids: 174,375 in the second row.
- The cause of the last row's failures in the first 22 s was not found. Its histories were not collected.

## The run on 1,000 machines did not happen

The rehearsals showed that it needs about 1,600 cores, for the generators' sake, where 1,400 had been planned. The repeated rehearsals had by then used part of the machine time reserved for it.
An attempt with 400 servers was then interrupted between starting them and starting the load. Their start and idle time took about 270 core-hours, and measured nothing.
Start machines, run and release them in one uninterrupted sequence.

## A slice at real density

`slice.toml` at `ce4576d`, on 25 servers of one core. Loading 75 GB five times over took about 15 minutes.

- 33,856 of 40 million requests failed, mostly with `load_queue` after one of 93 needless handovers: whoever led a shard looked short of CPU beside nodes that led none.
  `318984b` [corrects that rule](../network/leader-placement.md), but the slice was not run again.
- The rebuild moved about 45 MB/s. It started again after 95 and 215 s, apparently at changes of the leader, and had not ended after 300 s. [rebuild-at-size](rebuild-at-size.md) has the likely causes and their fixes.

## Kvrocks

Three alternating runs of `compare_kvrocks.py` on one VM, each server on 2 cores with 600 MiB and synced writes. The target of 2 times is **missed**. The rates are in operations per second of the server's CPU time:

| | TandemKV | Kvrocks |
|---|---|---|
| Logins | 5,750; 5,589; 5,106 | 4,062; 3,548; 3,752 |
| Saves | 2,892; 1,739; 1,623 | 1,171; 1,174; 1,265 |
| Both | 4,000; 2,544; 2,974 | 1,940; 1,978; 2,291 |
| Refused saves, at 1,500 per second | 0; 8,128; 22,362 | 0 |
| Files, GB | 11.3 | 21 |

## The figures of these runs

TLS was off. Servers have 2 cores, and each column is one run: the first of build `ce4576d`, and the second of one with `646782b`.

| | 25 machines | 100 machines | Target |
|---|---|---|---|
| Servers and shards; clients | 10; 4,800 | 65; 5,000 | |
| Stored accounts of 30 KB; sessions | 250,000; 50,000 | 1.6 million; 325,000 | 10 million; 2 million |
| Operations/s | 31,500 | 154,000 | 900,000 |
| Steady minute: elections; failures | 0; 0 | 0; **2,663** | 0; 0 |
| Causal p50; p99, ms | 2.4; 25 | 4.7; 39 | p50 within 1.5 echo round trips |
| Echo p50; p99, ms | 1.9 to 2.7; 18 to 21 | Not kept | |
| Strong write p50, ms | 6.0 | 9.1 | 2 round trips and a sync |
| Failures in the loss of leaders' machines; of a zone | 12 `rolled_back` in both | 45; 4,523 | |
| Players' failures beside replication lag; beside the hot auction | 0; 0 | 562; 13,529 | |
| Failures at twice the rate, for 20 s | 0 | 325,482 | |

The auction's record was on the hottest shard in both runs, and many of its bids were refused. Version 0.1.0 [failed 1.2% of its requests](scale-runs.md#25-200-and-1000-machines) on 1,000 machines.

The slice stored 2.5 million accounts, which are **75 GB** in 10 shards. No test stored more. Each of 25 servers has one core, two replicas of 7.5 GB, a disk of 32 GiB, and a cgroup of 1,430 MiB
that includes the page cache. One run of build `ce4576d` offered 22,500 operations/s with logins and saves for 30 minutes, and then the faults.

| | Result | Target | |
|---|---|---|---|
| Failures | 33,856 of 40 million, mostly after needless handovers by a rule that has since been corrected | 0 | **Missed** |
| Login p50; p99, ms | 9 to 12; 54 to 65, with an echo p50 of 4.2 to 7.4 and a p99 of 30 | p99 within 5 ms of the round trip | **Missed** |
| Causal p99 without logins; with them, ms | 41; 44 to 52 | Within 1.5x | Met |
| Resident memory, MiB | From 543 to 638, and at most 1,007 | No growth | **Missed** |
| Disk space for 15 GB, GB | From 16.9 to 18.1, and at most 18.7 | No growth; below 1.5 times the data | **Missed**; met |
| A leader's machine dies, with cold successors | An outage of 492 ms, normal latency within 1 s, and 73 `rolled_back` | 700 ms; 3 s | Met |
| Rebuild of a replica | About 45 MB/s. It restarted twice, and had not ended after 300 s. With [the likely causes fixed](rebuild-at-size.md), three runs on one machine reached 75 to 94% of a limited link | 80% of the link | **Missed** |
