# The load generator and its audit

All timings here were taken on a 32-core VM that other builds and tests kept at a load average of 15
to 75. They explain decisions and are not results.

## Problem

The benchmark must offer 900,000 operations/s from 2 million sessions, on one machine or a thousand,
and still prove that every answer was right while failovers lose writes and requests time out.

## Audit

| Option | Outcome |
|---|---|
| Keep the expected value of every cell | Not built. Trades and shared counters change records of other threads and machines, so the workers would have to exchange millions of entries |
| Compare totals only | Not built. A trade that is lost as a whole, or two errors that cancel, would pass |
| Sum `amount * hash(cell)` modulo 2^64 | Chosen. It checks each cell, has constant size, and adds up across threads and machines. It cannot name the record; a history can |

One write of unknown outcome would make a single sum useless, so each rule has 256 buckets and only
the affected ones are excluded. Tests plant 11 kinds of faults in a mock store, one of them a single
repeated increment, and each is reported. On real nodes, a killed leader lost 10,802 causal writes;
the ledger balanced, and the history checker counted the same 10,802.

To undo a lost write, a session keeps the effects (24 bytes each) of its causal writes until a strong
reply, a flush or a write to another shard confirms them. A workload with only causal writes to one
record therefore grows the generator's memory, which `client_resident_bytes` includes.

Each run takes a new key prefix. Overwriting the same keys would save space, but two runs at once
would then report false violations, and a history would not start from a known state.

## Cost of the generator

With one thread at 100,000 operations/s of `peak.toml`, submitted every 1 ms, an operation cost
7.7 µs: 38% in the kernel, 28% in the client library, 16% in the benchmark's own code and 18% in the
allocator and libc. That is about 130,000 operations/s per thread, well short of the goal of 400,000.
The two hottest functions were those that first touch a session's state, which suggests cache misses,
so the next session is now drawn one arrival early and prefetched. The machine was too noisy to
measure that gain.

An arrival that had already timed out in the generator was at first built into a request and then
dropped, which took time from the arrivals that could still be sent. It is now only counted.

## Thousands of clients on a few threads

Clients share one event loop per thread (`Client::open_sibling`). With 2,000 clients on one thread,
10,000 operations/s collapsed to about 1,000. The first guess was the 10,000 connections and 32,000
leader lookups of a cold start, so clients now read from every shard before the warm-up
(`cold_clients` restores the storm). That was not the whole cause: one of two later runs collapsed too.
The profile showed the route timers of the clients. The likely cause: when a starved thread delays replies by 100 ms,
every client starts to look for new leaders, which adds to the delay.

## Giving the peers their best case

- Valkey's `WAITAOF` blocks its connection, so strong writes have their own, and a batch shares one.
- With one client, the strong median was then 500 ms, half of the replicas' 1 s reporting period,
  against 50 ms with 2,000 clients. A replica apparently answers the prompt of a `WAITAOF` before its
  fsync, and reports that fsync only when prompted again. With few clients the driver therefore
  repeats `WAITAOF` every 2 ms, which brought the median to 14 ms.
- One pipelined connection was a wrong guess at Valkey's best case. With 1, 8 and 32 clients at an
  offered 120,000 operations/s, durable Valkey completed 48,000, 116,000 and 118,000, at 55,000, 83,000
  and 90,000 per core-second. Asynchronous Valkey gave 137,000, 123,000 and 148,000 per core-second
  at an offered 250,000. The multiplexed comparison gives Valkey 32 clients.
- Efficiency rises with the backlog: durable Valkey gave 6,000 to 44,000 operations per core-second at
  sustained rates, and up to 90,000 when saturated. The comparison reports both.
- The etcd driver speaks gRPC through nghttp2 on the benchmark's own event loop, so all systems share
  one generator and one network layer. `GOMAXPROCS` 2 and 8 gave 2,200 to 3,400 and about 2,400
  operations per core-second, within the noise.
