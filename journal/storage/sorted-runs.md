# Sorted runs in place of partitions

## Problem

The [first table store](table-store.md) divided a shard into partitions, and a batch wrote a table and a value file to each.
That suits 400 small replicas. One replica of 7.5 GB had up to 25,000 files and hundreds of syncs per batch, and a login took three reads.
One thread wrote batches and merges at full speed, and the simulator could not run any of it.

## Options

Only the last was built. The others' costs are calculated.

| Option | Why not |
|---|---|
| A few large files with an extent allocator | No creation or discard at all, but a lost file costs every shard, and space returns only by punching holes |
| One file per batch, with a section per shard | A quiet shard keeps the file alive. 400 shards create only about 22 files/s |
| Values stay in their batch's file, and merges move keys | Every file lives for a whole round, so space forces 3.5 writes per byte anyway, and a merge reads each value by itself |
| A sweep over the runs that existed at its start | Tables are cut only at their front, but each round finds half the garbage: 2.5 writes per byte instead of 1.25 |
| Runs of table slices, with one kind of merge step (chosen) | |

A step merges a key range of consecutive runs into one table. Tiers, sweeps, deletions and the conversion of old value files are only different ranges.
That removed splits, the collection of value files, and any copying at an upgrade: a partition's tables already are slices.
Values are stored with their records, since a separate value costs every login a read.

## Results

From one 8-core VM with ext4 (no journal, `discard`), whose host was shared. Rates of the same build varied by a factor of 2.
`tandemkv-store-bench`, with random overwrites after a warm-up, and the two versions in turn. The first column has runs of earlier builds too.

| 0.2.0; now | One replica of accounts, 4 GiB | One of 11 million players, 512 MiB | 400 replicas of players, at 150 MB/s |
|---|---|---|---|
| Runs | 3; 4 | 1; 1 | 3; 3 |
| MB/s | 62 to 85; 104 to 195 | 11; 93 | |
| Most files | 25,660; 912 | 5,139; 1,324 | 5,875; 2,486 |
| Bytes written per byte | 2.6; 3.2 | 5.9; 3.5 | 0.96; 1.12 |
| Bytes discarded per byte | 0.85; 0.30 | 1.89; 0.13 | 0; 0 |
| CPU, ns per byte | 6.0 to 7.7; 2.6 to 3.6 | 41; 7.9 | 1.9 to 2.1; 2.5 to 2.8 |
| Most space, of the live data | 1.49; 1.48 | 1.01; 1.34 | 1.21; 1.37 |
| Reads per login directly afterwards | 3.1; 2.7 | 5.8; 14.8 | |
| Scan of a snapshot directly afterwards, MB/s | 560; 286 | 1,000; 392 | |
| p99 of a log's syncs, ms | 1.5 to 7.7; 1.0 to 12.9 | 4.3; 3.6 | 1.2 to 2.2; 1.6 to 4.1 |

A login costs one read per run that has a cell of the account. After a load that is 1.01, with the index cache of 512 MiB.
In the second column, the new store had taken nine times the writes, and the filters of 11 million records do not fit in 16 MiB.

The third column is the price of storing saves with their records: a sweep for overwritten positions copies them too.
In the main job at a quarter of its size (five nodes on 6 cores, 100,000 operations/s, 120 s, one run each, with other changes) it did not show.
Bytes beside the WAL went from 661 to 622 per operation, and the store's CPU from 1.69 to 1.77 µs, which now includes decoding the followers' entries.
More than a core was stolen in both runs, so their latencies say nothing.

One node under `sustained_saves.toml`:

| | Offered MB/s | 0.2.0: completed MB/s; login p99 | Now, two runs |
|---|---|---|---|
| 4 GiB, 70 s | 102 | 91; 94 ms | 102; 114 ms and 99; 13 ms |
| 512 MiB, 100 s | 45 | 35; timeout | 42; 67 ms and 45; 1.6 ms |

These runs are short and their values large, which both flatter 0.2.0. The limit is now the merge thread, which has one request outstanding.

## The pattern of writes

The guess was that bursts, new blocks, many syncs or deletions stall the WAL. Five plain writers each synced 48 KiB per millisecond beside 200 MB/s of files.
The patterns took turns every 1.4 s, for six rounds.

| Files | Writer's CPU, ns per byte | Sync p99, ms |
|---|---|---|
| None | | 5.8 |
| Even, 256 KiB, overwritten; new | 0.40; 0.55 | 5.9; 7.3 |
| In bursts, 256 KiB, overwritten; new | 0.21; 0.35 | 5.3; 7.1 |
| Even, 1 MiB, overwritten; new | 0.21; 0.30 | 6.7; 6.0 |
| Even, 64 KiB, new | 1.16 | 4.5 |
| Even, 256 KiB, new and allocated first; with as many deletions | 0.48; 0.55 | 3.6; 5.8 |

The host's noise hid any difference, so the gain of pacing is unproven, while its cost is 0.2 ns per byte. Requests of 1 MiB would save more than that.
They were not adopted, since they [failed requests on a throttled disk](disk-stalls.md).

## Wrong first versions

| First version | What it did | Now |
|---|---|---|
| Parts of tables that a merge had passed, and unused files, were not garbage | Up to 1.56 times the data. With only 128 MiB of unused files, 0.7 bytes were discarded per byte, since a tier frees 16 tables at once | Both count, and 1/32 of the store is kept |
| Pressure from 25% garbage on, with a minimum rate | 400 replicas wrote 1.26 to 1.30 bytes per byte late in a run | From 28% on: 1.23 |
| Under pressure, each batch waited for a merge step | A burst of 100 batches of deletions took 4 to 7 s | A step's credit lasts for up to 16 batches, and long keys are compressed. Not timed again |
| Only garbage started a sweep | By reasoning: small writes cost logins a read each, and cause almost no garbage | Samples of records. In a model at 1/256 of the size, logins stay below 1.15 reads |
| Deleted ranges were swept only while a fifth of each was deleted | A store stayed above 60% of its size after half was deleted | A group with that many deletions is merged to its end |
| A start synced the catalog, and then trusted it | By reasoning: that sync also succeeds after the previous process's has failed | An edit is durable once the second copy has it |

## In the simulator

The store's logic has no thread, clock or system call. A seed orders its batches, the two halves of each merge step, deletions and reads.
A crash runs the work to its end, and restores the files as they were before a random operation. The old map remains as the model, and as the only place where damage is injected.
A scenario catches each of six mutations. 18,500 seeds, a quarter of them with the store, found no fault in it.

## Not done

- In the main job, sorting takes about a third of the batch thread. Packing decimal digits would halve the radix passes.
- A scan opens every run again for each chunk. Keeping its cursor should restore the old rate.
- The simulator does not run the pacing of the two threads.
