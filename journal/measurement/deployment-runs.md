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
| 65; 33 of 3 cores | With `646782b` | 154,000 | 2,663 failed in the steady minute, all in its first 22 s. The manual has the other phases |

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

Three alternating runs of `compare_kvrocks.py` on one VM, in operations per second of the server's CPU time:

| | TandemKV | Kvrocks |
|---|---|---|
| Logins | 5,750; 5,589; 5,106 | 4,062; 3,548; 3,752 |
| Saves | 2,892; 1,739; 1,623 | 1,171; 1,174; 1,265 |
| Both | 4,000; 2,544; 2,974 | 1,940; 1,978; 2,291 |
| Refused saves, at 1,500 per second | 0; 8,128; 22,362 | 0 |
| Files, GB | 11.3 | 21 |
