# What separate machines showed

`docs/scale.md` has the hardware, the method and the results. This entry has the failures and the wrong
guesses. The fault runs were made by a model that had not written the replication code, and found no
violation.

## Servers of one core

The first 25-machine run put 2,250 operations/s on each server of one core. The guess was that a core
makes 22,000 round trips/s. Unbatched packets cost far more: the tunnel took about half of the core, and
31% was stolen by the host.

| Server | Causal p50 | Causal p99 |
|---|---|---|
| 1 core, defaults (two runs) | 18, 21 ms | 110, 154 ms |
| 1 core, no polling, 20 ms batch window | 14 ms | 69 ms |
| 2 cores, no polling | 3.2 ms | 23 ms |
| 2 cores, no polling, 20 ms window, leaders spread over hosts (two runs) | 2.0, 1.8 ms | 10, 7.7 ms |

The last two changes were not measured apart. Leaders were even over nodes but not over machines: of
10 machines, some led two shards and others none. Placement now evens out both.

## A node killed for memory

The settings added up to 384 MiB, and the limit was 768 MiB. A bulk load still got a node killed. With
only 32 MiB of retained log, followers fell behind, and one got 14 snapshots of one shard in 65 s, since
the log moves on during a transfer. After a restart with a cache of 160 MiB, two nodes were killed.
Without the limit they peaked at 806 and 889 MiB and gave little of it back.

From the code, not from a heap profile: recovery keeps all of the WAL's cells dirty, up to twice the old
cache; each incoming snapshot holds two store batches; and the heap reserve is never returned. The
mappings showed 11 to 30 MiB in each of many allocator segments, probably one per thread. A rise of
about 100 MiB in minute 8 of the long run looked like a leak, but it was the start of the logins and
levelled off. Nothing was changed; the sizing table carries the overhead.

## A disk filled by snapshots

A node with 8.5 GB of data that received 16 snapshots filled 24 GB and stopped. Replaced generations were
deleted only by the next checkpoint, so compactions kept copying them. They are now deleted as soon as
the snapshot is installed. A scenario test covers the deletion; the full disk was not reproduced again.

## Rebuild rate

7.5 GB took 190 s, or 39 MB/s, with one chunk of 512 KiB in flight. The guess was that the round trip
bounded it. A window of four chunks gave only 46 MB/s, including one restart of the transfer after 13 s.
Only then was the link measured: 84 MB/s for one bare TCP stream. Over loopback the windowed transfer
reached 128 MB/s; the old one was not measured there. The causal p99 in that run, which also had three
restarts of a follower, was 62 ms.

## Collapse when the active records outgrow the cache

Three runs of 40 s on one node were clean, so the same load was left for 30 minutes and only its memory
was watched. Its causal p50 by 150 s was 43 µs, 319 µs, 786 ms and then the timeout. 30 saves/s of about 30 KB
add 160 MiB, the whole cache, in 3 minutes. The node made 825 checkpoints in 17 minutes and completed 13,000 of
31,000 operations/s. The likely cause is that a leader loads a whole record, save included, for any
operation on it, from a store with many sorted runs. No profile was taken, and it is not fixed. Things to
try: load only the cells that a request names, and refuse a request at once when the load queue is
longer than its deadline.

## 1,000 machines

The rehearsals kept the mean load per server equal, which was the mistake: the Zipf keys grow with the
total rate. At 900,000 operations/s one shard got 11,000 requests/s from 600 clients, one per packet,
where a machine handled about 4,500 with a p50 of 16 ms at 200 machines. The four longest outages (5.9 to 7.9 s) were on
that shard's group of machines. The median shard's p99 was 655 ms, presumably since sessions wait behind
their requests to the busiest ones. Elections followed, and failures rose from 1 to 25,000 per second in 15 s.

After the run at twice the rate, two of 594 workers were late for the next run's start and exited. The others
waited at barriers until the machine time was used up, so replication lag and the two losses were not measured
under load. The machines of the shard with the barrier's record stopped answering while it took 4,000
polls/s. Next time: run the faults before the overload, poll barriers less often as workers grow, and let
a run continue without a few workers.

## Smaller mistakes

- A first series of witness comparisons at 100 operations/s was stopped before its last run. Its two pairs
  gave 0.67 and 0.65. With the main job's mix on 15 servers, the ratios for purchases were 0.72, 0.74 and 0.73.
- Steps of a fault schedule that follow a machine replacement slip by 40 s, so some fell after the load.
  Only those under load are counted.
- For transport, sampled histories were stripped of the flushes of sessions that have no other event.

## A million simulator seeds

Seeds 1 to 1,000,000 at commit `e58a286` took 87 s on 400 cores. None had a safety violation. Seed 952649
stalled: shard 0 stayed without a leader in term 6 after the faults ended, with two of five voters reporting no view.
