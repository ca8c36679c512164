# One sync or two for a witness record and its entry

## Problem

A follower makes a fast strong write durable twice: as a witness record when the client's copy
arrives, and as a log entry when the leader's batch does.

## Options

- **Separate** (chosen): the record is synced at once, and the entry follows within `batch_window`.
- **Expedited**: the record is synced at once, and the leader sends the entry at once. This was the
  first design.
- **Joint**: the leader sends the entry at once, and the record starts no WAL write. It becomes durable
  with the next other record, normally its own entry. Built in 6062b1f, removed in 608131a.

Measured on real processes, with `single_record.toml` at 20,000 operations/s, 5 nodes on one quiet
8-core VM, one run each:

| Design | Strong p50 / p99 | Fast path |
|---|---|---|
| Separate | 483 / 935 µs | 99.7% |
| Expedited | 559 / 1,311 µs | 89.9% |
| No witnesses | 543 / 1,119 µs | |

The joint design was only simulated, from one seed: `tandemkv-latency-model --workload strong`, 5 nodes,
16 shards. Each cell is the strong writes' p50 in µs, and then the syncs and the frames between nodes
per request. The `game` rows have 4% strong requests.

| Round trip | Sync | Requests/s | Separate | Joint |
|---|---|---|---|---|
| 2 ms | 0.2 ms | 200 | 2,276; 9.2; 13.8 | 3,269; 5.2; 14.4 |
| 2 ms | 0.2 ms | 20,000 | 2,398; 1.16; 1.4 | 2,400; 1.16; 7.4 |
| 2 ms | 0.2 ms | 20,000, `game` | 2,294; 0.44; 1.35 | 2,594; 0.44; 1.59 |
| 0.1 ms | 0.2 ms | 200 | 376; 9.2; 13.9 | 430; 5.0; 14.4 |
| 0.1 ms | 0.2 ms | 20,000 | 501; 1.16; 1.4 | 501; 1.16; 7.5 |
| 0.1 ms | 0.2 ms | 20,000, `game` | 392; 0.44; 1.43 | 447; 0.44; 1.66 |
| 0.1 ms | 2 ms | 200 | 2,507; 7.6; 13.8 | 2,259; 4.9; 14.4 |
| 0.1 ms | 2 ms | 20,000 | 3,539; 0.12; 1.3 | 3,451; 0.12; 3.6 |

## Decision

The syncs stay separate. The joint design saves 36% to 46% of the syncs only on an idle node, whose disk
has time for them. It then adds half a round trip, which is half of what the fast path gains. Its one
win is 10% at low load on a disk whose sync takes 20 round trips.

## Wrong guess

Two syncs per write were expected to cost throughput. On a busy node they do not exist: a node has one
WAL for all shards, so records and entries of different writes share each sync. The joint design saved
none there, and sent up to five times the frames between nodes.

## The miss on loopback

At `9122409`, the strong p50 with witnesses was 1.33, 0.99 and 0.87 times that without. Five more pairs, under a profiler, gave 1.10, 0.93, 0.98, 0.82 and 0.99,
and a worse p99 in four. The nodes' loops were far from saturated. In all 16 runs, the strong p99 was 1.7 to 2.2 times that run's sync p99, with or without witnesses.
The first run on a new cluster had the slowest syncs both times (1.15 and 1.79 ms, against 0.64 to 1.28 ms later), and that run always has witnesses.
With a round trip of 0.02 ms, both paths wait for one sync, so the ratio mostly measures the disk's variation. Witnesses may also slow the shared disk: their sync p99 was
higher in four pairs of eight, and lower in one. The order of the runs was not reversed.
