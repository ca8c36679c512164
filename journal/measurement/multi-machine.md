# What separate machines showed

[scale-runs.md](scale-runs.md) has the hardware, the method and the results. This entry has the failures and the wrong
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

## A rebuild that never ended

With `memory_bytes = "640MiB"`, an empty replica of 7.5 GB under 5,000 operations/s restarted its transfer
every 60 s, four times, until the load ended. A transfer needed the log from the checkpoint at its start, and
40 MiB of retained log lasted a minute, where the transfer takes two. The earlier run had a retained log that
was large enough; its one restart after 13 s probably had this cause. In a bulk load of one shard, two followers
got 316 transfers and 12 GB in 170 s, and none completed.

| Option | Verdict |
|---|---|
| Let the log borrow half of the cache during a transfer | Not built: it only moves the limit, and adds to the peak memory |
| Forward the log as cells before it is trimmed | Not built: a prepare's effects apply only with its decision |
| Forward the cells that checkpoints write, and read the metadata last | `42e5bdc`. One transfer of 121 s, with equal state hashes |

The receiver and the wire format are unchanged. Forwarded cells wait in a queue of at most half of
`retained_log_bytes`; beyond that the transfer is abandoned, since a checkpoint must not wait for a slow
follower. The sender asks for a checkpoint after each quarter of the retained log, which keeps the queue short. A
scan must not overwrite a forwarded cell with an older value, so it waits until the store has that cell.
The simulator catches the omission of the cells at seed 8, and of the wait at seed 1362. After a bulk load of 16
shards, the cluster was healthy in 39 and 52 s; before, in 71 s, which included a restart.

The rate still misses 100 MB/s: 65 MB/s between machines and 83 MB/s over loopback, where `9710594` reached
128 MB/s on other machines. The cause was not profiled. Two concurrent transfers moved 125 MB/s, so
one transfer's serial reads, or the receiver's batches of 2.5 MiB, are the first suspects.

It was profiled later on the 32-core machine (`9a465c6`): three nodes on one disk, 7.5 GB, 5,000 operations/s. A whole rebuild
took 52 s with the defaults (143 MB/s) and 76 s with 640 MiB (98 MB/s). One run each of the first 10 s:

| Settings | Growth of the store, MB/s | CPU of the sender's scan thread |
|---|---|---|
| Defaults | 137 | 47% |
| Defaults, `snapshot_bytes_per_second` of 800 MiB | 203 | 88% |
| 640 MiB | 174 | 54% |
| 640 MiB, chunks of 2 MiB | 162 | 40% |
| 640 MiB, `checkpoint_batch_bytes` of 16 MiB in place of 5 | 244 | 89% |

The growth includes compaction output, so it only ranks the settings. Larger chunks gain nothing, so the round trip is not the
limit. With little memory it is the receiver, which writes and syncs one table file of 2.5 MiB at a time. Beyond that it is
the throttle, and then the one scan thread. The defaults stay: the batch size is part of the memory budget, and the throttle
protects the foreground. Between the test machines, the link of 84 MB/s rules out the target.

## 25 and 200 machines again

At `6949e4a`, 200 machines took eight times the middle rate, with 11% failures, no election and no lost
causal write. The guess was that twice the middle rate is near saturation, as its p50 of 16 ms had suggested.
But queues make batches: 25 machines completed eight times the middle rate with no failure.

- The middle rate on 200 machines had a causal p50 of 3.8 to 4.0 ms, against 2.6 ms at `9710594`, and 5% less
  throughput per core (11% at 25). The commits ran on different machines, so a regression is neither shown nor excluded.
- Refusals now appear before saturation. A rehearsal on 25 machines refused 1,143 causal requests in one of two
  runs at twice the middle rate, and none at eight times. The auction on 200 machines had 1.1% of its bids refused,
  where the older commit answered all. Which limit refused them was not recorded. A later attempt to reproduce it failed: with all
  five nodes on one core of one machine, 100,000 bids/s beside 5,000 other operations/s had a p99 of 29 ms and no refusal. So the
  nodes' CPU cost is an unlikely cause. The client's own refusal after 250 ms of queueing (B2) would fit the bid p50 of 117 ms, but that is a guess.
- Measured one generator at a time, the idle round trip on 200 machines is 1.60 ms, not 2.21 ms. It differs by
  a factor of 2.5 between generators, so a ratio to it is rough.
- The first auction and lag runs on 200 machines were lost: their start time was 22 s ahead, and distributing
  it and loading took longer. The other workers then waited for the late ones at a barrier.
