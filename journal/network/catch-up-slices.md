# What a catch-up after lag costs the other players

## Problem

`replication_lag.toml` throttles one shard until it has more than 100,000 pending writes. When that ends, the strong p99 of players on other shards rose from about 2.5 ms to 13 to 19 ms. The target is twice the normal p99.

A profile of that moment had the leader's loop busy without a pause for 60, 22 and 31 ms, and the followers' for 19 to 27 ms. It was in copies, checksums, `Log::find_last_index` and `PendingVersions::apply_version`.
The link's window (B5) bounds bytes for the network's sake, up to 8 MiB. That is tens of thousands of small entries, which each replica logs, and then applies, in one step.

## Options

| Option | Result |
|---|---|
| A small window per follower | Removed earlier: it [limits a shard's throughput](rebuild-latency.md) at a long round trip |
| Slice the application of committed entries | Not built: sending and logging are half of the stall |
| One slice in flight, of 256 entries per elapsed millisecond plus the log's growth | It empties the link in each round, so the window stays small. At a round trip of 40 ms and 150,000 writes/s, a follower was still 39,000 entries behind after 0.9 s, where it had been below 12,000 |
| The same slices, without waiting for the reply | Chosen (B3). That follower catches up |

Slices start only at 4,096 unsent entries that are older than a tick, so the flush of a busy shard is never sliced. The cost falls on the lagging shard: 170,000 entries take up to 0.7 s to commit, instead of about 0.1 s.

## Measured

Five nodes on 8 cores, 40 shards, tmpfs with 250 µs per WAL write, and 40,000 operations/s of other players. Their p99 in ms, as causal / strong, before the lag → in the 1.6 s after it.
The builds differ only in the one call. Compilers on the other cores disturbed the first six runs.

| Design | Runs |
|---|---|
| No slices | 3.3 / 4.9 → 4.0 / 15.6; 1.3 / 2.9 → 3.8 / 13.3; 1.0 / 2.5 → 3.6 / 12.9; on a quiet machine, 0.38 / 1.6 → 2.6 / 7.6 |
| One slice in flight, alternating with those | 1.0 / 2.3 → 1.4 / 4.0; 1.5 / 3.1 → 3.0 / 7.1; 0.9 / 2.5 → 3.6 / 11.1 |
| Chosen | On the quiet machine, before and after that run: 0.37 / 1.6 → 0.45 / 2.0; 0.38 / 1.6 → 0.46 / 2.0 |

No request of the other players failed in any run.

## Still open

- A follower whose disk stalls keeps receiving until its window is full, and then confirms all of it at once.
- Entries from the leader's WAL are sent in slices of 1 MiB, as before.
- **A rebuild** was measured, and [paced later](snapshot-pacing.md). One of the five nodes restarted on an empty disk and received 1 GB. The others' p99 went from 1.9 / 3.1 to 7.4 / 8.7 ms, and with `snapshot_bytes_per_second = "50MiB"` from 0.5 / 1.3 to 0.8 / 3.1 (one run each, the first on a noisier machine).
  That setting limits each sender, so four of them kept the receiver's loop busy for up to 85 ms at a time, in copies and page faults. The senders' loops had no long step, but their store threads took a tenth of the shared cores.
