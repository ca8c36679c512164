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
| Load the neighbouring keys of a scan with one range read | Not built. A load costs about 22 µs on a store thread, more than the deletion on all five replicas |
| Note in the expiry index that a record has only its outcome | Not built. It needs a new stored format, and would make the second option sound |

## Result

Expiry keeps pace without a refusal while the expiring keys are still cached. Once each needs a load, loops that already run at about 85% of their capacity fall behind, and refused requests in the last 10 s of both runs of 60 s.
Keys that live for a day are always evicted, so that miss remains. The deployment has 200 times fewer keys per machine.
