# Expiry of idempotency keys at the peak's volume

## Problem

At 36,000 new keys a second on five nodes, 7% of the requests were refused once the keys began to expire
([fast-deadlines](fast-deadlines.md)). We blamed the log entry that each deletion takes. That guess was wrong.

## Measurements

`reference_run.py --quick --shape dense` with `key_volume.toml`: five nodes on 7 cores, which each hold all 40 shards, 8 clients, data on tmpfs. The keys have no tag, so each
purchase is a transaction. The machine also compiled, and each row is one run. "Batches" is commit `fd761719`, which deletes up to 32 records per entry.

| Program | Memory per node | Lifetime | Rate, run | Loads | Failed | Strong p99, ms |
|---|---|---|---|---|---|---|
| Before | 512 MiB | 10 s | 36,000/s, 45 s | 179 | 0 | 38 |
| Batches | 512 MiB | 10 s | 36,000/s, 45 s | 242 | 0 | 27 |
| Before, 8 cores | 512 MiB | 10 s | 36,000/s, 40 s | 0 | 833 | 266 |
| Before | 512 MiB | 20 s | 36,000/s, 60 s | 424,116 | 1,932 | 244 |
| Batches | 512 MiB | 20 s | 36,000/s, 60 s | 311,599 | 3,984 | 209 |
| Before | 4 GiB | 20 s | 36,000/s, 60 s | 0 | 0 | 12 |
| Without loads (unsound), on a later commit | 512 MiB | 20 s | 36,000/s, 60 s | 22,061 | 0 | 14 |
| Before, while the host stole 0.27 cores | 512 MiB | A day | 36,000/s, 60 s | 40,347 | 75,544 | 2,000 |
| Before | 512 MiB | 20 s | 42,000/s, 70 s | 213,306 | 311,514 | 2,000 |
| Batches | 512 MiB | 20 s | 42,000/s, 70 s | 168,841 | 226,681 | 2,000 |

The last run was overloaded before any key expired, so 42,000 a second is about the capacity of five loops here without expiry. A busy host lowers that below 36,000, as the run with a lifetime of a day shows.

For the deletions alone, 300,000 cached records expired at once on five idle nodes without polling. In four alternating runs, the loops took 2.64, 2.91, 2.85 and 3.30 µs per record and replica before,
and 3.01, 3.14, 2.31 and 3.04 µs with batches. Cache misses and wake-ups lead the latter profile.

## Options

| Option | Result |
|---|---|
| Many records per entry | No measurable gain: a follower only buffers a small entry, and a run of entries shares its packet and its sync. Removed again by "Delete one expired record per entry again" |
| Delete an evicted key without a load, if the expiry index is still current | It removed the refusals in its one run, but is unsound as built, and was not merged. It must know the record's cells, but a gateway stores its reply in further fields, which would then stay for ever and escape an erasure |
| **Load the expired keys of a scan with one range read** | Chosen. A load costs about 22 µs on a store thread, more than the deletion on all five replicas. The range read fills the cache as a load does, so the deletion sees every cell, and no format changes |
| Note in the expiry index that a record has only its outcome | Not built. It needs a new stored format, and would make the second option sound |

## Result

Before the range read, expiry kept pace only while the expiring keys were still cached, which those of a day never are.
The keys of one scan of the index are adjacent in the store, since all have a deadline and one prefix. At least an eighth of them have expired while expiry is busy, which bounds the waste.

| Machine | Program | Lifetime, run | Failed | Expired | Loads | Strong p50; p99, ms |
|---|---|---|---|---|---|---|
| Busy, 0.55 cores stolen | Before | 20 s, 60 s | 94,857 | 1.32 million | 22,872 | 20; 2,000 |
| Busy, 0.16 cores stolen | Range read | 20 s, 60 s | 24,824 | 1.30 million | 158,426 | 5.6; 2,000 |
| Idle | Range read, whose records stay pinned until their deletion | 30 s, 70 s | 0 | 1.36 million | 264,538 | 3.0; 123 |

Each is one run at 36,000 keys/s on 7 cores with 512 MiB per node. In the first, the keys were still cached, and the loops were overloaded anyway. In the last, 2.5 million keys were created and evicted, and the loops were 94% busy.
So five loops carry that rate without a refusal, but far outside the latency limits. The source of that run's loads, a tenth of its keys, was not measured.

## Twenty minutes

`key_volume.py` at 12,000 keys/s with a lifetime of 5 minutes: five nodes of 512 MiB and the generator on 6 cores, 40 shards, tmpfs with 250 µs per WAL write. No request failed. Sizes are per node, and each period creates 1.44 million keys.

| Minute | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 | 20 |
|---|---|---|---|---|---|---|---|---|---|---|
| Anonymous memory, MiB | 167 | 172 | 190 | 202 | 199 | 203 | 201 | 201 | 202 | 201 |
| Store, MiB | 171 | 293 | 486 | 496 | 487 | 478 | 473 | 476 | 474 | 472 |
| Expired, thousands | 0 | 0 | 545 | 1,408 | 1,463 | 1,419 | 1,438 | 1,453 | 1,419 | 1,464 |
| Loads, thousands | 26 | 59 | 73 | 95 | 76 | 74 | 77 | 74 | 76 | 71 |
| Median p50 of 100 ms, ms | 4.1 | 7.7 | 7.2 | 8.2 | 8.2 | 5.1 | 6.7 | 3.8 | 3.3 | 3.8 |
| Median p99 of 100 ms, ms | 10 | 16 | 15 | 18 | 18 | 13 | 14 | 11 | 9 | 10 |

The WAL stayed at 1,133 to 1,153 MiB. The 3.6 million live keys take 138 bytes each, so a day of 36,000 a second takes 430 GB per copy.
Loads are 5% of the keys, and were 4% before any expired, so nearly all are new keys that a filter did not rule out.
The latency ends where it began. Other builds and tests shared the cores, with a load average of up to 85 on 32, so neither its level nor its rise in the middle says anything about the store.

## With an echo control

The script now runs an echo server on the nodes' cores. Two more runs, with `--shards 40 --temporary-directory /dev/shm --wal-delay-us 250 --cluster-set settings.memory_bytes=512MiB`, beside builds with a load average of up to 100 on 32 cores. No request failed.

| Minute | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 | 20 |
|---|---|---|---|---|---|---|---|---|---|---|
| **10,000 keys/s on 8 cores, `3b915b50`:** memory, MiB | 163 | 168 | 184 | 195 | 194 | 196 | 195 | 196 | 198 | 197 |
| Store, MiB | 142 | 247 | 415 | 424 | 401 | 402 | 406 | 398 | 404 | 397 |
| Cores | 3.0 | 3.1 | 3.2 | 3.6 | 3.0 | 2.6 | 2.8 | 3.0 | 3.1 | 2.9 |
| Median p50, ms | 3.1 | 3.3 | 3.1 | 3.3 | 1.5 | 1.2 | 1.4 | 1.7 | 1.9 | 1.9 |
| Median p99, ms | 10 | 10 | 10 | 11 | 5.1 | 3.1 | 4.1 | 5.1 | 5.6 | 6.1 |
| Echo p50, µs | 169 | 169 | 159 | 183 | 118 | 91 | 98 | 122 | 131 | 122 |
| **6,000 keys/s on 5 cores, `a6db2276`:** memory, MiB | 156 | 169 | 173 | 185 | 183 | 187 | 187 | 188 | 189 | 190 |
| Store, MiB | 81 | 172 | 219 | 278 | 261 | 259 | 264 | 262 | 267 | 263 |
| Median p50, ms | 1.5 | 1.4 | 1.3 | 1.4 | 1.4 | 1.5 | 1.8 | 1.8 | 1.8 | 3.3 |
| Median p99, ms | 5.6 | 5.1 | 4.6 | 5.1 | 5.6 | 5.6 | 8.2 | 7.2 | 7.2 | 12 |
| Echo p99, ms | 3.7 | 2.6 | 3.2 | 2.4 | 3.2 | 7.4 | 5.1 | 3.7 | 4.4 | 21 |

Latency fell in one run and rose in the other, each time with the echo's, and the start of expiry at minute 5 shows in neither. The host stole 3.2 cores in the last period of the second. No run had an idle machine.
The first run's 3 million live keys take 140 bytes each, and the second's 1.8 million 153.
